package audit

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// ScanState implements the Auditor service.
func (s *Server) ScanState(_ *meridianv1.ScanStateRequest, stream meridianv1.Auditor_ScanStateServer) error {
	if err := s.queries.ScanState(stream.Context(), stream.Send); err != nil {
		return status.Errorf(codes.Unavailable, "the scan of the state did not complete: %v", err)
	}
	return nil
}
