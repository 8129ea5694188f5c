package archive

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestDirectory(t *testing.T) { checkLocation(t, clustertest.CreateRedundantArchive(t)) }

// checkLocation is the suite that every kind of store passes.
func checkLocation(t *testing.T, location string) {
	t.Run("objects", func(t *testing.T) { checkObjects(t, location) })
	t.Run("listing", func(t *testing.T) { checkListing(t, location) })
	t.Run("cluster", func(t *testing.T) { checkCluster(t, location) })
	t.Run("indexes", func(t *testing.T) { checkArchivedIndexes(t, location) })
}

func checkObjects(t *testing.T, location string) {
	store, err := OpenStore(t.Context(), location)
	requireNoError(t, err)
	if store.ReadObject("object", 0, 1, io.Discard) == nil {
		t.Fatal("ReadObject of a missing object succeeded")
	}
	for _, content := range []string{"first content", strings.Repeat("second content ", 1<<20)} {
		requireNoError(t, store.PutObject("object", io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))))
		var output bytes.Buffer
		if requireNoError(t, store.ReadObject("object", 3, int64(len(content)-5), &output)); output.String() != content[3:len(content)-2] {
			t.Fatalf("ReadObject returned %d bytes that differ from the range of %d", output.Len(), len(content)-5)
		}
		if store.ReadObject("object", 3, int64(len(content)), io.Discard) == nil {
			t.Fatal("ReadObject beyond the end succeeded")
		}
	}
}

func checkListing(t *testing.T, location string) {
	store, err := OpenStore(t.Context(), location)
	requireNoError(t, err)
	assertListed := func(startAfter string, expected ...Object) {
		t.Helper()
		isExpected := func(actual, expected Object) bool {
			return actual.Name == expected.Name && actual.SizeBytes == expected.SizeBytes && actual.ModificationTime > 0
		}
		if actual, err := store.ListObjects("list", startAfter); err != nil || !slices.EqualFunc(actual, expected, isExpected) {
			t.Fatalf("ListObjects after %q returned %v and error %v, expected %v", startAfter, actual, err, expected)
		}
	}
	requireNoError(t, VerifyStore(store, "list"))
	assertListed("")
	for _, name := range []string{"list/20", "list/1", "list/3", "list-other/2"} {
		requireNoError(t, store.CreateObject(name, []byte(name)))
	}
	if store.CreateObject("list/1", []byte("other content")) == nil {
		t.Fatal("CreateObject replaced an object")
	}
	assertListed("", Object{Name: "list/1", SizeBytes: 6}, Object{Name: "list/20", SizeBytes: 7}, Object{Name: "list/3", SizeBytes: 6})
	assertListed("list/2", Object{Name: "list/20", SizeBytes: 7}, Object{Name: "list/3", SizeBytes: 6})
	for range 2 {
		requireNoError(t, store.DeleteObject("list/20"))
	}
	assertListed("list/1", Object{Name: "list/3", SizeBytes: 6})
}

// archiveActions commits requests on a real cluster, and waits until its leader has deleted the first segments.
func archiveActions(ctx context.Context, t *testing.T, location string) (ledger *client.Client, requests []*meridianv1.Request, results []*meridianv1.ActionResult) {
	cluster := clustertest.Start(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{
		"--archive=" + location, "--archive-redundant", "--archive-local-size=0", "--history-segment-size=16KiB",
	}})
	credentials, err := cluster.LoadCredentials("operator")
	requireNoError(t, err)
	ledger, err = client.Dial(ctx, client.Options{Credentials: credentials})
	requireNoError(t, err)
	t.Cleanup(ledger.Close)
	requests, results = make([]*meridianv1.Request, 200), make([]*meridianv1.ActionResult, 200)
	for index := range requests {
		requests[index] = client.NewTransaction(client.Party{Account: 1}, "loot").SetMetadata(make([]byte, 800)).
			MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: 1}).Request()
		response, err := ledger.Call(ctx, requests[index])
		requireNoError(t, err)
		results[index] = response.Action
	}
	connection, err := credentials.DialGRPC(credentials.Addresses[0])
	requireNoError(t, err)
	defer connection.Close()
	// An audit makes the leader take a checkpoint, after which its sealed segments are due.
	_, err = meridianv1.NewAuditorClient(connection).Audit(ctx, &meridianv1.AuditRequest{})
	requireNoError(t, err)
	for countFiles(cluster.Directory(), "0000000003.segment") == len(cluster.Nodes()) {
		requireNoError(t, ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	return ledger, requests, results
}

func TestUnavailableArchiveDelaysOnlyRequestsThatNeedIt(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	location := clustertest.CreateRedundantArchive(t)
	ledger, requests, results := archiveActions(ctx, t, location)
	requireNoError(t, os.Rename(location, location+".offline"))
	for _, request := range []*meridianv1.Request{requests[0], client.NewResolve(1, requests[1].GetAction().RequestId)} {
		shortContext, cancel := context.WithTimeout(ctx, time.Second)
		if response, err := ledger.Call(shortContext, request); err == nil {
			t.Errorf("an archived request returned %v without the archive", response)
		}
		cancel()
	}
	for _, requestID := range [][]byte{client.NewRequestID(), []byte("not-time-ordered")} {
		request := client.NewLoot(client.Party{Account: 1}, client.Stack{Type: 1, Quantity: 1}).Request()
		request.GetAction().RequestId = requestID
		_, err := ledger.Call(ctx, request)
		requireNoError(t, err)
	}

	requireNoError(t, os.Rename(location+".offline", location))
	resolved, err := ledger.Resolve(ctx, 1, requests[1].GetAction().RequestId)
	if err != nil || !resolved.Action.EqualVT(results[1]) {
		t.Fatalf("ResolveRequest returned %v and error %v, expected %v", resolved, err, results[1])
	}
	requests[2].GetAction().GetTransaction().Kind = "other"
	if _, err := ledger.Call(ctx, requests[2]); client.GetCode(err) != meridianv1.Code_CODE_REQUEST_ID_CONFLICT {
		t.Fatalf("an archived request ID with another body returned %v, expected a conflict", err)
	}
}

// checkCluster checks that a real cluster answers from the archive.
func checkCluster(t *testing.T, location string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	ledger, requests, results := archiveActions(ctx, t, location)
	retried, err := ledger.Call(ctx, requests[0])
	if err != nil || !retried.Action.EqualVT(results[0]) {
		t.Fatalf("the retry of an archived request returned %v and error %v, expected %v", retried, err, results[0])
	}
	located, err := ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: results[1].CreatedItemIds[0]}}})
	if err != nil || located.Item.Account != 1 {
		t.Fatalf("GetItem of an archived mint returned %v and error %v", located, err)
	}
	var fed []*meridianv1.ActionResult
	requireNoError(t, ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			fed = append(fed, record.Result)
		}
		return nil
	}))
	if !slices.EqualFunc(fed, results, (*meridianv1.ActionResult).EqualVT) {
		t.Fatalf("the feed has %d results that differ from the %d acknowledged ones", len(fed), len(results))
	}
}

func countFiles(directory, name string) (count int) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Base(path) == name {
			count++
		}
		return nil
	})
	return count
}

func TestBadConfigurationNamesTheCause(t *testing.T) {
	for location, expected := range map[string]string{
		"":                                      "--archive-redundant needs --archive",
		filepath.Join(t.TempDir(), "unmounted"): "expected an existing directory",
		"s3://bucket/prefix":                    "expected http(s)://HOST",
		"http://127.0.0.1:1":                    "expected http(s)://HOST",
		"http://key:secret@127.0.0.1:1/bucket":  "without credentials",
	} {
		_, err := Open(t.Context(), Config{Location: location, IsRedundant: true}, slog.Default())
		if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("location %q gave error %v, expected %q", location, err, expected)
		}
	}
}
