package files

import (
	"context"
	"errors"
	"io/fs"
	"testing"
	"testing/synctest"
)

// failing gives its errors in turn, and then takes each file.
type failing struct {
	Place
	errs []error
}

func (p *failing) Create(context.Context, string, []byte) (err error) {
	if len(p.errs) > 0 {
		err, p.errs = p.errs[0], p.errs[1:]
	}
	return err
}

func TestAPatientPlaceRepeatsOnlyWhatMayPassLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := 0
		p := Patient(&failing{errs: []error{errUnavailable, errUnavailable, nil, fs.ErrExist}}, func(error) { reports++ })
		must(t, p.Create(t.Context(), "a", nil))
		if err := p.Create(t.Context(), "a", nil); !errors.Is(err, fs.ErrExist) || reports != 2 {
			t.Errorf("got %v, after %d reports", err, reports)
		}
	})
}
