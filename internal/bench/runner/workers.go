package runner

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"sync"
	"syscall"
	"time"
)

const (
	maxMessageBytes = 16 << 20
	// coordinatorTimeout is how long a worker waits for worker 0 to start listening.
	coordinatorTimeout = 5 * time.Minute
	abortTimeout       = 3 * time.Second
)

// workers is this process's view of the processes that share one benchmark, each started by its own
// command line. Worker 0 serves three HTTP requests, which carry only benchmark data: a barrier that
// exchanges one value, the upload of a result file, and the report of an error. A request is
// authorized by a hash of the operator credential, which every worker has.
type workers struct {
	index, count   int
	address, token string
	// barrierCount numbers the barriers, which every worker reaches in the same order.
	barrierCount int
	fail         context.CancelCauseFunc

	// The remaining fields are those of worker 0.
	server          *http.Server
	mutex           sync.Mutex
	barriers        map[string]*barrier
	uploadDirectory string
}

type barrier struct {
	values       []json.RawMessage
	arrivedCount int
	complete     chan struct{}
}

// openWorkers returns a context that ends when another worker reports an error.
func openWorkers(ctx context.Context, remote *Remote) (*workers, context.Context, error) {
	w := &workers{count: 1, barriers: map[string]*barrier{}}
	ctx, w.fail = context.WithCancelCause(ctx)
	if remote == nil || remote.WorkerCount == 1 {
		return w, ctx, nil
	}
	credentials, err := loadCredentials(remote.ClusterDirectory, "operator", nil)
	if err != nil {
		return nil, nil, err
	}
	w.index, w.count, w.address = remote.WorkerIndex, remote.WorkerCount, remote.CoordinatorAddress
	w.token = fmt.Sprintf("Bearer %x", sha256.Sum256([]byte("meridian bench "+credentials.Token)))
	if w.index == 0 {
		err = w.listen(ctx)
	}
	return w, ctx, err
}

func (w *workers) listen(ctx context.Context) error {
	listener, err := net.Listen("tcp", w.address)
	if err != nil {
		return fmt.Errorf("listen on the coordinator address: %w", err)
	}
	routes := http.NewServeMux()
	for pattern, handle := range map[string]func(*http.Request) (any, error){
		"POST /barriers/{name}/{worker}": w.handleBarrier, "POST /files/{name}": w.handleUpload, "POST /errors": w.handleError,
	} {
		routes.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			if subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte(w.token)) != 1 {
				http.Error(response, "the worker has another operator credential than worker 0", http.StatusUnauthorized)
			} else if result, err := handle(request); err != nil {
				http.Error(response, err.Error(), http.StatusInternalServerError)
			} else {
				_ = json.NewEncoder(response).Encode(result) // The worker reports a broken connection.
			}
		})
	}
	w.server = &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute, BaseContext: func(net.Listener) context.Context { return ctx }}
	go func() { w.fail(w.server.Serve(listener)) }()
	return nil
}

func (w *workers) handleBarrier(request *http.Request) (any, error) {
	index, err := strconv.Atoi(request.PathValue("worker"))
	if err != nil || index < 1 || index >= w.count {
		return nil, fmt.Errorf("worker index is %q, expected 1 to %d", request.PathValue("worker"), w.count-1)
	}
	value, err := io.ReadAll(io.LimitReader(request.Body, maxMessageBytes))
	if err != nil {
		return nil, err
	}
	return w.arrive(request.Context(), request.PathValue("name"), index, value)
}

func (w *workers) arrive(ctx context.Context, name string, index int, value json.RawMessage) ([]json.RawMessage, error) {
	w.mutex.Lock()
	current := w.barriers[name]
	if current == nil {
		current = &barrier{values: make([]json.RawMessage, w.count), complete: make(chan struct{})}
		w.barriers[name] = current
	}
	if current.values[index] != nil {
		w.mutex.Unlock()
		return nil, fmt.Errorf("two workers have the index %d", index)
	}
	current.values[index] = value
	if current.arrivedCount++; current.arrivedCount == w.count {
		close(current.complete)
	}
	w.mutex.Unlock()
	select {
	case <-current.complete:
		return current.values, nil
	case <-ctx.Done():
	}
	select {
	case <-current.complete:
		return current.values, nil
	default:
		w.fail(fmt.Errorf("worker %d disconnected", index)) // This is a no-op if the benchmark itself has ended.
		return nil, context.Cause(ctx)
	}
}

func (w *workers) handleUpload(request *http.Request) (any, error) {
	return nil, w.storeFile(request.PathValue("name"), request.Body)
}

func (w *workers) storeFile(name string, content io.Reader) error {
	w.mutex.Lock()
	directory := w.uploadDirectory
	w.mutex.Unlock()
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	file, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, content)
	return errors.Join(err, file.Close())
}

func (w *workers) handleError(request *http.Request) (any, error) {
	message, err := io.ReadAll(io.LimitReader(request.Body, maxMessageBytes))
	w.fail(errors.New(string(message)))
	return nil, err
}

func (w *workers) setUploadDirectory(directory string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.uploadDirectory = directory
}

func (w *workers) post(ctx context.Context, path string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+w.address+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", w.token)
	return sendHTTPRequest(request)
}

// exchangeValues waits until every worker has called it, and returns their values by worker index.
func exchangeValues[Value any](ctx context.Context, w *workers, value Value) (values []Value, err error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	w.barrierCount++
	var reply []byte
	if w.index == 0 {
		var all []json.RawMessage
		if all, err = w.arrive(ctx, strconv.Itoa(w.barrierCount), 0, encoded); err == nil {
			reply, err = json.Marshal(all)
		}
	} else {
		for deadline := time.Now().Add(coordinatorTimeout); ; {
			reply, err = w.post(ctx, fmt.Sprintf("/barriers/%d/%d", w.barrierCount, w.index), bytes.NewReader(encoded))
			isStarting := w.barrierCount == 1 && errors.Is(err, syscall.ECONNREFUSED) && time.Now().Before(deadline)
			if !isStarting || sleep(ctx, 200*time.Millisecond) != nil {
				break
			}
		}
	}
	if err != nil {
		return nil, err
	}
	return values, json.Unmarshal(reply, &values)
}

// uploadFile stores what write produces in the upload directory of worker 0.
func (w *workers) uploadFile(ctx context.Context, name string, write func(io.Writer) error) (err error) {
	content, contentWriter := io.Pipe()
	defer content.Close()
	go func() { contentWriter.CloseWithError(write(contentWriter)) }()
	if w.index == 0 {
		return w.storeFile(name, content)
	}
	_, err = w.post(ctx, "/files/"+name, content)
	return err
}

// close tells the other workers of cause, if it is not nil, and lets the last barrier's replies go out.
func (w *workers) close(cause error) {
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	if cause != nil {
		w.fail(cause)
	}
	// Both steps are best effort: a worker that misses them fails at its next barrier.
	if w.server != nil {
		_ = w.server.Shutdown(ctx)
	} else if cause != nil && w.index != 0 {
		_, _ = w.post(ctx, "/errors", bytes.NewBufferString(fmt.Sprintf("worker %d: %v", w.index, cause)))
	}
	w.fail(nil)
}
