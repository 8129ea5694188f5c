package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestExportSelectsAnIntervalWhoseRequestIDsCanBeInspected(t *testing.T) {
	r := startCommandRunner(t)
	var timestamps []string
	for account := range 4 {
		r.expectOutput("transaction_id", fmt.Sprint("freeze ", account+1))
		timestamps = append(timestamps, r.expectOutput(`timestamp: \d+.*records.*?timestamp: (\d+)`, fmt.Sprint("inspect history ", account+1)))
	}
	formatTime := func(timestamp string) string {
		nanoseconds, _ := strconv.ParseInt(timestamp, 10, 64)
		return time.Unix(0, nanoseconds).In(time.FixedZone("", 2*3600)).Format(time.RFC3339Nano)
	}
	const twoAndThree = `^[^\n]*"actor":"2"[^\n]*\n[^\n]*"actor":"3"[^\n]*\nexported 2 `
	r.expectOutput(twoAndThree, fmt.Sprintf("export --since %s --until %s", timestamps[1], timestamps[3]))
	r.expectOutput(twoAndThree, fmt.Sprintf("export --since %s --until %s --follow", formatTime(timestamps[1]), formatTime(timestamps[3])))
	r.expectOutput("exported 4 ", "export --since 2001-01-01 --until 2200-01-01")
	r.expectOutput("^exported 0 ", "export --since 2200-01-01")
	r.expectOutput("^exported 0 ", "export --until 2001-01-01")
	r.expectOutput("error: --until is 2001-01-01T00:00:00Z, expected a time after", "export --since 2002-01-01 --until 2001-01-01")

	// The queries for a future interval have not advanced the clocks.
	r.expectOutput(`timestamp: \d+ \(20`, "freeze 5")
	path := filepath.Join(t.TempDir(), "history.jsonl")
	resume := fmt.Sprintf("export --resume --output %s --since %s", path, timestamps[1])
	r.expectOutput("exported 1 ", resume+" --until "+timestamps[2])
	r.expectOutput("exported 3 ", resume)
	if content, err := os.ReadFile(path); err != nil || strings.Count(string(content), "\n") != 4 {
		t.Errorf("the resumed export is %s with error %v, expected 4 records", content, err)
	}

	requestID := r.expectOutput(`"actor":"3","request_id":"([^"]+)"`, "export")
	r.expectOutput("timestamp: "+timestamps[2]+".*ACCOUNT_FROZEN", "inspect request 3 "+requestID)
	r.expectOutput("error: REQUEST_ID is .*base64", "inspect request 3 AAAA")
}

func TestTimeFlag(t *testing.T) {
	expected := time.Date(2027, time.January, 31, 18, 30, 0, 0, time.UTC).UnixNano()
	for _, text := range []string{"2027-01-31 18:30", "2027-01-31T18:30:00", "2027-01-31t18:30:00z", "2027-01-31T20:30:00+02:00", "2027-01-31 18:30:00.000", fmt.Sprint(expected)} {
		var timestamp int64
		if err := (timeFlag{&timestamp}).Set(text); err != nil || timestamp != expected {
			t.Errorf("%q is %d with error %v, expected %d", text, timestamp, err, expected)
		}
	}
	for _, text := range []string{"", "yesterday", "1801420200", "1801420200000", "2027-02-30", "1970-01-01", "9999-01-01", "31.01.2027"} {
		if err := (timeFlag{new(int64)}).Set(text); err == nil {
			t.Errorf("%q is accepted, expected an error", text)
		}
	}
}
