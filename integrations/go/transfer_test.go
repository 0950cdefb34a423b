//go:build go1.25

package tenure

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

// slowTransport delays each upload and each byte of its response, on synctest's fake clock.
type slowTransport struct {
	uploadTime, byteTime time.Duration
	attemptCount         int
}

func (s *slowTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	s.attemptCount++
	if !sleepFor(r.Context(), s.uploadTime) {
		return nil, context.Cause(r.Context())
	}
	body := slowReader{r.Context(), iotest.OneByteReader(strings.NewReader(`{"version": 1}`)), s.byteTime}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
}

type slowReader struct {
	ctx      context.Context
	reader   io.Reader
	readTime time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	if !sleepFor(r.ctx, r.readTime) {
		return 0, context.Cause(r.ctx)
	}
	return r.reader.Read(buffer)
}

func TestSlowTransferOutlastsAttemptTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		transport            slowTransport
		expectedAttemptCount int
	}{
		"download": {slowTransport{byteTime: time.Second}, 1},
		"upload":   {slowTransport{uploadTime: 2 * defaultAttemptTimeout}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, err := NewClient(Config{Endpoints: []string{"http://127.0.0.1:1"}})
				if err != nil {
					t.Fatal(err)
				}
				defer client.Close()
				client.transport.RegisterProtocol("http", &test.transport)
				if _, err := client.Put(t.Context(), "key", make([]byte, 1<<20)); err != nil {
					t.Fatal(err)
				}
				if test.transport.attemptCount != test.expectedAttemptCount {
					t.Fatalf("got %d attempts; expected %d", test.transport.attemptCount, test.expectedAttemptCount)
				}
			})
		})
	}
}
