package object

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/regrow-archive/regrow/code"
	"github.com/regrow-archive/regrow/internal/cluster/keyring"
	"github.com/regrow-archive/regrow/internal/cluster/placement"
	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

func (h *held) readPastTampering(a *Archive) {
	h.tampers = true
	body, err := a.Read(h.t.Context(), []stripe.Extent{h.extent}, 0, heldBytes)
	if err != nil {
		h.t.Fatal(err)
	}
	defer body.Close()
	if got, err := io.ReadAll(body); err != nil || !bytes.Equal(got, h.object) || h.disputes.Load() > 0 {
		h.t.Errorf("wrong bytes, or %d disputes, or %v", h.disputes.Load(), err)
	}
}

func TestAReadWhoseBarePiecesAreChangedIsRepeatedUnderTLS(t *testing.T) {
	forEachEncrypted(t, func(h *held, ring keyring.Ring) {
		if h.readPastTampering(h.gatewayWith(1, ring)); h.bare.Load() == 0 {
			h.t.Error("no piece went bare")
		}
	})
}

func TestNoPieceOfAPlainStripeGoesBare(t *testing.T) {
	for _, macs := range []bool{true, false} {
		h := hold(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4}, macs)
		if h.readPastTampering(h.gateway(1, writersSecret)); h.bare.Load() > 0 {
			t.Errorf("with MACs %v, %d pieces went bare", macs, h.bare.Load())
		}
	}
}

func TestNoStripeHasPlainRunsBesideEncryptedOnes(t *testing.T) {
	a := newHeld(t, code.Shape{Profile: "local", Sites: 4, PerSite: 4}).gateway(0, writersSecret)
	runs := []stripe.Label{{Framing: stripe.Encrypted}, {Framing: stripe.Authenticated}}
	if _, err := a.place(t.Context(), new(blob), placement.Coded, nil, runs); !errors.Is(err, errMixed) {
		t.Error(err)
	}
}
