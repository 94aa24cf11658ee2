//go:build !linux

package lab

import "errors"

func blockSyncs() error { return errors.ErrUnsupported }
