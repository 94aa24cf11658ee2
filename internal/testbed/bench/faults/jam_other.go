//go:build !linux

package faults

import "errors"

func forbidWrites(int) error { return errors.ErrUnsupported }
