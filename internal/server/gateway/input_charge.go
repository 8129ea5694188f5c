package gateway

import (
	"context"
	"io"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// smallInputBytes of input are part of the fixed memory of a stream or a call, and are not charged.
	smallInputBytes = 32 << 10
	// inputPartBytes is the unit in which the arrival of a large message is observed: one TLS record or HTTP/2 frame.
	inputPartBytes = 16 << 10
)

var errInputBudget = refusalError{newFailure(meridianv1.Code_CODE_OVERLOADED, "the credential or the node is receiving too many large requests")}

// inputCharge accounts for the message that a stream or a call is receiving or decoding. The charge ends with ctx.
type inputCharge struct {
	gateway *Gateway
	ctx     context.Context
	// charge is nil until a message has been large.
	charge *admission.Charge
	// If the caller has asked for that with acceptsReports, reportPart is called while a message of at least inputPartBytes is arriving.
	acceptsReports bool
	reportPart     func()
}

// setSize replaces the charge by sizeBytes, or returns errInputBudget.
func (c *inputCharge) setSize(sizeBytes int) error {
	if sizeBytes >= inputPartBytes && c.acceptsReports {
		c.reportPart()
	}
	if sizeBytes <= smallInputBytes {
		sizeBytes = 0
	}
	if c.charge == nil && sizeBytes > 0 {
		c.charge = c.gateway.admission.NewCharge(auth.GetCredential(c.ctx).GetId(), admission.PoolInput)
		context.AfterFunc(c.ctx, c.charge.Close)
	}
	if c.charge != nil && !c.charge.TryResize(sizeBytes) {
		c.gateway.counters.overloadedCount.Add(1)
		return errInputBudget
	}
	return nil
}

// chargedReader charges all that it has read.
type chargedReader struct {
	inputCharge
	source    io.Reader
	sizeBytes int
}

func (r *chargedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	r.sizeBytes += byteCount
	if refusal := r.setSize(r.sizeBytes); refusal != nil {
		return byteCount, refusal
	}
	return byteCount, err
}
