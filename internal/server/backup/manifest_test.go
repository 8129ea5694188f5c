package backup

import (
	"bytes"
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestEveryDamagedBitOfAManifestIsDetected(t *testing.T) {
	expected := newTestRepository(t).addParts(position{1, 0}, 10, formatVersion).manifest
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
	r := newTestRepository(t)
	intact, damaged := r.addBase(position{1, 0}, 10, formatVersion), r.addParts(position{1, 1}, 20, formatVersion)
	r.addIncrement(position{1, 1}, 15)
	r.addIncrement(position{1, 2}, 30)
	encoded, err := encodeManifest(damaged.manifest)
	r.requireNoError(errors.Join(err, r.store.CreateObject(damaged.getManifestName(), bytes.Replace(encoded, []byte("rows/table"), []byte("rows/tablg"), 1))))
	point, err := FindRestorePoint(t.Context(), r.location, LatestTime)
	if r.requireNoError(err); point.base.id != intact.id {
		t.Fatalf("the restore uses base %s, expected %s", point.base.id, intact.id)
	}
}
