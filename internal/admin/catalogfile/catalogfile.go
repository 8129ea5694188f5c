// Package catalogfile reads a catalog from a file, and publishes it.
package catalogfile

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/textfile"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	pollInterval        = 100 * time.Millisecond
	maxAttemptTimeoutMs = 60_000
)

// Read returns the catalog in the JSON file at path, validated and sorted as the ledger stores it.
func Read(path string) (*meridianv1.Catalog, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	catalog := new(meridianv1.Catalog)
	if err := protojson.Unmarshal(content, catalog); err != nil {
		return nil, fmt.Errorf("%s is not a catalog in JSON: %w", path, err)
	}
	request := client.NewPublishCatalog(catalog, "")
	request.GetAction().RequestId = client.NewRequestID()
	compiled, failure := new(command.Compiler).Compile(request, "")
	if failure != nil {
		return nil, fmt.Errorf("%s: %s", path, strings.TrimPrefix(failure.Message, "action.publish_catalog."))
	}
	catalog.Reset()
	return catalog, catalog.UnmarshalVT(compiled.Payload)
}

// CheckVersion reports whether catalog, a result of Read, is the present one. It fails if it is not, and cannot replace that.
func CheckVersion(ctx context.Context, ledger *client.Client, catalog *meridianv1.Catalog) (isPublished bool, err error) {
	status, err := ledger.GetCatalog(ctx)
	switch present := status.GetCatalog(); {
	case err != nil || catalog.Version > present.GetVersion():
		return false, err
	case catalog.EqualVT(present):
		return true, nil
	default:
		return false, fmt.Errorf("the file has version %d, and the cluster has version %d with other content: raise the file's version above that", catalog.Version, present.Version)
	}
}

// Publish returns once every shard enforces catalog, a result of Read, or a later version. A repeat only waits for that. It
// passes the reason for each wait of over attemptTimeout, which doubles with each upload, to reportWait.
func Publish(ctx context.Context, ledger *client.Client, catalog *meridianv1.Catalog, note string, attemptTimeout time.Duration, reportWait func(error)) error {
	isPublished, err := CheckVersion(ctx, ledger, catalog)
	if err != nil {
		return err
	}
	request := client.NewPublishCatalog(catalog, note)
	request.TimeoutMs = uint32(attemptTimeout.Milliseconds())
	for !isPublished {
		switch _, err := ledger.Call(ctx, request); {
		case client.GetCode(err) == meridianv1.Code_CODE_PRECONDITION_FAILED:
			// A concurrent command has published this version or a later one.
			if isPublished, err = CheckVersion(ctx, ledger, catalog); err != nil {
				return err
			}
		case !errors.Is(err, client.ErrOutcomeUnknown) || client.GetCode(err)/100 != 2 || ctx.Err() != nil:
			return err
		default:
			// The upload itself may take longer than the timeout.
			request.TimeoutMs = min(2*request.TimeoutMs, maxAttemptTimeoutMs)
			reportWait(err)
		}
	}
	return awaitEnforcement(ctx, ledger, catalog.Version, attemptTimeout, reportWait)
}

func awaitEnforcement(ctx context.Context, ledger *client.Client, version uint64, reportInterval time.Duration, reportWait func(error)) error {
	for reportTime := time.Now(); ; time.Sleep(pollInterval) {
		status, err := ledger.GetCatalog(ctx)
		if err != nil || status.EnforcedVersion >= version {
			return err
		}
		if time.Since(reportTime) > reportInterval {
			reportTime = time.Now()
			reportWait(fmt.Errorf("version %d of the catalog is published, but not every shard has confirmed it", version))
		}
	}
}
