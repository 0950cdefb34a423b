// Command worker finishes the jobs under {jobs}/queue/ until it is stopped.
// With TLS, set SSL_CERT_FILE to the cluster's ca.pem, and TENURE_ACCESS_TOKEN.
package main

import (
	"bytes"
	"context"
	"log"
	"os"
	"strings"
	"time"

	tenure "tenure.internal/tenure.git/integrations/go"
)

func finishNextJob(ctx context.Context, client *tenure.Client) error {
	job, err := client.ClaimNext(ctx, "{jobs}/queue/", tenure.LockOptions{TTL: 5 * time.Second, Wait: 30 * time.Second},
		tenure.WithDeadLetter(10, "{jobs}/dead/"))
	if job == nil {
		return err
	}
	defer job.Lock.Release(ctx)
	result := bytes.ToUpper(job.Value)
	_, err = client.BeginTransaction().IfVersion(job.Key, job.Version).Delete(job.Key).
		Put(strings.Replace(job.Key, "/queue/", "/result/", 1), result).
		Increment("{jobs}/finished/go", 1).Release(job.Lock).Commit(job.Lock.Context())
	return err
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: worker URL[,URL...]")
	}
	client, err := tenure.NewClient(tenure.Config{
		Endpoints:   strings.Split(os.Args[1], ","),
		AccessToken: os.Getenv("TENURE_ACCESS_TOKEN"),
	})
	if err != nil {
		log.Fatal(err)
	}
	for {
		err := finishNextJob(context.Background(), client)
		if tenure.HasCode(err, "not_authenticated", "not_authorized", "invalid_argument") {
			log.Fatal(err)
		} else if err != nil {
			log.Print(err) // An unfinished job is claimed again, until it moves to {jobs}/dead/.
		}
	}
}
