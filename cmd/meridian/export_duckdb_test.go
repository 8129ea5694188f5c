//go:build duckdb

package main

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestDuckDBReadsTheExportsWithItsDefaults(t *testing.T) {
	_, states, history := exportUnderLoad(t)
	query := fmt.Sprintf(`
		SELECT count(*) > 0, count(*) FILTER (coalesce(w.balance, 0) != coalesce(e.balance, 0))
		FROM '%[1]s/wallets.parquet' w FULL JOIN (
			SELECT account, currency, sum(if(type IN ('MONEY_MINTED', 'MONEY_RECEIVED', 'MONEY_FROM_MARKET'), amount, -amount)) AS balance
			FROM '%[2]s/effects.parquet' WHERE type LIKE 'MONEY_%%' AND timestamp <= (SELECT timestamp FROM '%[1]s/cut.parquet') GROUP BY ALL
		) e USING (account, currency);
		SELECT account, typeof(account) FROM '%[1]s/frozen_accounts.parquet';
		SELECT typeof(time), typeof(kind), typeof(metadata), typeof(related_accounts) FROM '%[2]s/transactions.parquet' LIMIT 1;
		SELECT count(*) FROM '%[3]s/items.parquet';`, states[len(states)-1], history, states[0])
	output, err := exec.CommandContext(t.Context(), "duckdb", "-list", "-noheader", "-c", query).CombinedOutput()
	expected := "true|0\n18000000000000000000|UBIGINT\nTIMESTAMP WITH TIME ZONE|VARCHAR|BLOB|UBIGINT[]\n0"
	if err != nil || strings.TrimSpace(string(output)) != expected {
		t.Errorf("DuckDB printed %q (error %v), expected %q", output, err, expected)
	}
}
