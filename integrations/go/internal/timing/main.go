// Command timing prints the median time of each call in ms, on the data of time_calls.py. Usage: timing URL [CASE...]
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"iter"
	"log"
	"os"
	"slices"
	"time"

	tenure "tenure.internal/tenure.git/integrations/go"
)

const (
	rowCount       = 200_000
	maxRepeatCount = 2000
	maxCaseTime    = 2 * time.Second
)

func requireResult[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}

func countElements[T any](elements iter.Seq2[T, error]) (count int) {
	for element, err := range elements {
		requireResult(element, err)
		count++
	}
	return count
}

func main() {
	ctx := context.Background()
	client := requireResult(tenure.NewClient(tenure.Config{Endpoints: os.Args[1:2]}))
	smallValue, largeValue := bytes.Repeat([]byte("x"), 100), bytes.Repeat([]byte{0xff}, 1<<20)
	var keys []string
	values := map[string][]byte{}
	for index := range 10_000 {
		keys = append(keys, fmt.Sprintf("row/%06d", index))
		values[keys[index]] = smallValue
	}
	snapshot := tenure.FeedOptions{Start: "snapshot", Prefix: "row/", UntilCaughtUp: true}
	cases := []struct {
		name string
		run  func() bool
	}{
		{"get", func() bool { return len(requireResult(client.Get(ctx, keys[0])).Value) == len(smallValue) }},
		{"put", func() bool { return requireResult(client.Put(ctx, "small", smallValue)) > 0 }},
		{"get_1MiB", func() bool { return len(requireResult(client.Get(ctx, "large")).Value) == len(largeValue) }},
		{"put_1MiB", func() bool { return requireResult(client.Put(ctx, "large", largeValue)) > 0 }},
		{"get_all_10", func() bool { return len(requireResult(client.GetAll(ctx, keys[:10]...))) == 10 }},
		{"get_all_10000", func() bool { return len(requireResult(client.GetAll(ctx, keys...))) == 10_000 }},
		{"put_all_10000", func() bool { return len(requireResult(client.PutAll(ctx, values))) == 10_000 }},
		{"lease", func() bool { return requireResult(client.GrantLease(ctx, "lease", 0)).Release(ctx) == nil }},
		{"campaign", func() bool {
			return requireResult(client.Campaign(ctx, "election", "candidate", 0)).Release(ctx) == nil
		}},
		{"list_locks_10", func() bool { return countElements(client.ListLocks(ctx, "lock/0000")) == 10 }},
		{"list_locks_10000", func() bool { return countElements(client.ListLocks(ctx, "lock/")) == 10_000 }},
		{"scan", func() bool { return countElements(client.Scan(ctx, "row/", tenure.ScanOptions{})) == rowCount }},
		{"snapshot", func() bool {
			count := 0
			for batch, err := range client.ReadFeed(ctx, snapshot) {
				count += len(requireResult(batch, err).Changes)
			}
			return count == rowCount
		}},
		{"consumer", func() bool {
			count := 0
			listener := tenure.ShardListener{OnAssigned: func(tenure.Shard) (string, error) { return "", nil }}
			for batch, err := range client.ConsumeExactlyOnce(ctx, rand.Text(), snapshot, listener) {
				count += len(requireResult(batch, err).Changes)
				batch.Acknowledge()
			}
			return count == rowCount
		}},
	}
	for _, c := range cases {
		if len(os.Args) > 2 && !slices.Contains(os.Args[2:], c.name) {
			continue
		}
		var times []time.Duration
		for deadline := time.Now().Add(maxCaseTime); len(times) < maxRepeatCount && time.Now().Before(deadline); {
			startTime := time.Now()
			if !c.run() {
				log.Fatalf("%s has an unexpected result", c.name)
			}
			times = append(times, time.Since(startTime))
		}
		slices.Sort(times)
		fmt.Printf("go %s %.3f\n", c.name, times[len(times)/2].Seconds()*1000)
	}
}
