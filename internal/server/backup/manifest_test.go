package backup

import (
	"bytes"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestEveryDamagedBitOfAManifestIsDetected(t *testing.T) {
	expected := newTestBase(position{1, 0}, 10, formatVersion).manifest
	expected.Credentials = []*meridianv1.Credential{{Name: "zone 1"}}
	encoded, err := encodeManifest(expected)
	if err != nil {
		t.Fatal(err)
	}
	if actual, err := decodeManifest(bytes.ReplaceAll(encoded, []byte("\n"), []byte("\r\n"))); err != nil || !actual.EqualVT(expected) {
		t.Fatalf("the manifest with CRLF is %v with error %v, expected %v", actual, err, expected)
	}
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		if actual, err := decodeManifest(damaged); err == nil && !actual.EqualVT(expected) {
			t.Fatalf("accepted the damaged manifest %s", damaged)
		}
	}
}

func TestRestoreUsesAnEarlierBaseInsteadOfADamagedManifest(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		intact, damaged := s.addChain()
		s.editObjects(func(content []byte) []byte {
			return bytes.Replace(content, []byte("rows/table"), []byte("rows/tablg"), 1)
		}, damaged.getManifestName())
		point, err := s.readPoint(LatestTime, nil)
		if s.requireNoError(err); point.base.id != intact.id {
			s.Fatalf("the restore uses base %s, expected %s", point.base.id, intact.id)
		}
	})
}
