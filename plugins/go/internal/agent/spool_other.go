//go:build !linux

package agent

import "errors"

// spool exists only on Linux, as the agent does. An application must still build and run on a developer's machine.
type spool struct{ Outlet }

func newSpool(string) (*spool, error) { return nil, errors.ErrUnsupported }

func (*spool) maintain() error { return errors.ErrUnsupported }

func (*spool) countLoss() {}

func (*spool) remove() {}

func identify(string) string { return "" }
