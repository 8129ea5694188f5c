package backup

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

const (
	// probeStrideBytes is the size of the chunks of SeaweedFS, which loses each of them separately.
	probeStrideBytes     = 4 << 20
	concurrentProbeCount = 16
	// durableAge is the age from which an object survives a power loss of a store that does not sync. Linux starts the write-back after 30 s.
	durableAge = 2 * time.Minute
)

// probeObject reads the last byte of each probeStrideBytes of object. That detects lost content, but not every changed byte.
func (r repository) probeObject(ctx context.Context, object archive.Object) error {
	err := ctx.Err()
	for offset := int64(0); err == nil && offset < object.SizeBytes; offset += probeStrideBytes {
		err = r.readRange(object.Name, min(offset+probeStrideBytes, object.SizeBytes)-1, 1, io.Discard)
	}
	return err
}

// probeParts is verifyParts with a probeObject of each part.
func (r repository) probeParts(source *base) error {
	parts, err := r.listParts(source)
	if err != nil {
		return err
	}
	return runOnAll(context.Background(), len(parts), concurrentProbeCount, func(ctx context.Context, index int) error {
		return r.probeObject(ctx, parts[index])
	})
}

// probeCache holds the results of probeObject for the objects that a restore needs. It is safe on any goroutine.
type probeCache struct {
	mutex sync.Mutex
	// results has nil for an object that was readable at durableAge or later, and the error of an unusable one.
	results map[archive.Object]error
}

// probeObjects probes those of objects that are not known to be durable.
func (c *probeCache) probeObjects(ctx context.Context, source repository, objects []archive.Object) error {
	// Ages are measured on the store's clock.
	var newestTime int64
	for _, object := range objects {
		newestTime = max(newestTime, object.ModificationTime)
	}
	pending := c.selectPending(objects)
	return runOnAll(ctx, len(pending), concurrentProbeCount, func(ctx context.Context, index int) error {
		object := pending[index]
		err := source.probeObject(ctx, object)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if errors.Is(err, errUnusable) || err == nil && newestTime-object.ModificationTime >= int64(durableAge) {
			c.results[object] = err
		} else if err == nil {
			delete(c.results, object)
		}
		return err
	})
}

// selectPending returns those of objects that are not known to be durable, and evicts the results of other objects.
func (c *probeCache) selectPending(objects []archive.Object) (pending []archive.Object) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	retained := map[archive.Object]error{}
	for _, object := range objects {
		err, hasResult := c.results[object]
		if hasResult {
			retained[object] = err
		}
		if !hasResult || err != nil {
			pending = append(pending, object)
		}
	}
	c.results = retained
	return pending
}

// findDamage returns the error of the first of objects that its last probe found unusable, or nil.
func (c *probeCache) findDamage(objects []archive.Object) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, object := range objects {
		if err := c.results[object]; err != nil {
			return err
		}
	}
	return nil
}
