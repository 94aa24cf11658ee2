//go:build !linux

package syncs

import "errors"

func intercept(func(bool)) error { return errors.ErrUnsupported }
