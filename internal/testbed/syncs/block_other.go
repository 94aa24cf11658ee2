//go:build !linux

package syncs

import "errors"

func block(Calls) error { return errors.ErrUnsupported }
