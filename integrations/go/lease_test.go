package tenure

import (
	"context"
	"errors"
	"io"
	"net/http"
	"testing"
	"time"
)

func TestCanceledAcquisitionUnderLeaseReleasesLateGrant(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	returned, releasedTargets := make(chan struct{}), make(chan string, 1)
	client := connectToHandler(t, func(writer http.ResponseWriter, r *http.Request) {
		if r.Method == "DELETE" {
			releasedTargets <- r.RequestURI
		} else if r.URL.Path == "/v1/locks/name" {
			cancel()
			<-returned
		}
		io.WriteString(writer, createGrant(3_168_000).body)
	})
	lease, err := client.GrantLease(ctx, "name", time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	_, err = client.AcquireLock(ctx, "name", LockOptions{Lease: lease, Wait: time.Hour})
	close(returned)
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the acquisition has the error %v; expected its cancellation", err)
	}
	if target := <-releasedTargets; target != "/v1/locks/name?token=1" || !lease.IsHeld() {
		t.Fatalf("%s was released, and IsHeld is %v; expected the release of only the grant", target, lease.IsHeld())
	}
}

func TestRevocationDoesNotSendTheClientsSecret(t *testing.T) {
	client, listRequests := connectToScript(t, createGrant(3_168_000))
	lock, err := client.AcquireLock(t.Context(), "name", LockOptions{TTL: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	if err := client.RevokeLock(t.Context(), lock.Name, lock.Token); err != nil {
		t.Fatal(err)
	}
	const header = "Tenure-Release-Secret"
	if requests := listRequests(); requests[1].header.Get(header) == requests[0].header.Get(header) {
		t.Fatal("the revocation has the secret of the acquisition, which frees the lock under its holder")
	}
}
