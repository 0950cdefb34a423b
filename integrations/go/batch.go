package tenure

import (
	"context"
	"encoding/base64"
	"maps"
	"slices"
)

const (
	// maxBatchKeys is the server's limit for one request.
	maxBatchKeys = 1000
	// A request ends after this many bytes of values, so that its keys and its last value fit into the server's 4 MiB.
	fullBatchBytes = 1 << 20
)

func checkKeys(keys []string) error {
	for _, key := range keys {
		if err := checkUTF8(key); err != nil {
			return err
		}
	}
	return nil
}

// GetAll reads any number of keys, each at its own instant, and returns those that exist.
func (c *Client) GetAll(ctx context.Context, keys ...string) (map[string]Entry, error) {
	if err := checkKeys(keys); err != nil {
		return nil, err
	}
	entries := make(map[string]Entry, len(keys))
	for len(keys) > 0 {
		var response struct {
			Keys      []encodedEntry
			ReadCount int `json:"read_count"`
		}
		body := fields{"keys": keys[:min(len(keys), maxBatchKeys)]}
		if err := c.call(ctx, request{method: "POST", target: "/v1/batch-gets", body: body.encodeJSON(), repeatable: true}, &response); err != nil {
			return nil, err
		}
		for _, entry := range response.Keys {
			entries[entry.Key] = entry.decodeEntry()
		}
		keys = keys[response.ReadCount:]
	}
	return entries, nil
}

// PutAll stores any number of values, not atomically, and returns their versions.
func (c *Client) PutAll(ctx context.Context, values map[string][]byte) (map[string]int64, error) {
	keys := slices.Sorted(maps.Keys(values))
	result, err := c.writeBatch(ctx, keys, func(key string) (fields, int) {
		return fields{"put": key, "value_base64": base64.StdEncoding.EncodeToString(values[key])}, len(values[key])
	})
	if err != nil {
		return nil, err
	}
	versions := make(map[string]int64, len(keys))
	for index, key := range keys {
		versions[key] = result.Versions[index]
	}
	return versions, nil
}

// DeleteAll deletes any number of keys, not atomically, and returns how many existed.
func (c *Client) DeleteAll(ctx context.Context, keys ...string) (int64, error) {
	result, err := c.writeBatch(ctx, slices.Compact(slices.Sorted(slices.Values(keys))), func(key string) (fields, int) {
		return fields{"delete": key}, 0
	})
	return result.Deleted, err
}

type batchResult struct {
	Versions []int64
	Deleted  int64
}

// writeBatch divides the operations on keys into requests.
func (c *Client) writeBatch(ctx context.Context, keys []string, createOperation func(key string) (operation fields, valueBytes int)) (batchResult, error) {
	var total batchResult
	if err := checkKeys(keys); err != nil {
		return total, err
	}
	for startIndex := 0; startIndex < len(keys); {
		var operations []fields
		for byteCount := 0; startIndex+len(operations) < len(keys) && len(operations) < maxBatchKeys && byteCount < fullBatchBytes; {
			operation, valueBytes := createOperation(keys[startIndex+len(operations)])
			operations, byteCount = append(operations, operation), byteCount+valueBytes
		}
		var response batchResult
		body := fields{"operations": operations}.encodeJSON()
		if err := c.call(ctx, request{method: "POST", target: "/v1/batch-writes", body: body}, &response); err != nil {
			if startIndex > 0 && !HasCode(err, "outcome_unknown") {
				err = wrapError("outcome_unknown", err)
			}
			return total, err
		}
		total = batchResult{append(total.Versions, response.Versions...), total.Deleted + response.Deleted}
		startIndex += len(operations)
	}
	return total, nil
}
