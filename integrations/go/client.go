// Package tenure is an HTTP client for Tenure's keys, fenced locks, job queues and change feed.
package tenure

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

// Config configures a [Client].
type Config struct {
	Endpoints   []string // URLs. The client uses the first until it fails, and then the next.
	AccessToken string
	TLS         *tls.Config
	Timeout     time.Duration // How long a call is retried: 30 s by default, and at most 60 s.
}

// Client is safe for concurrent use.
type Client struct {
	endpoints         []string
	endpointIndex     atomic.Int64 // Where calls start; each then counts up by itself.
	clockOffsetMillis atomic.Int64 // The servers' wall clock minus this machine's.
	header            http.Header
	timeout           time.Duration
	transport         *http.Transport
	lifetime          context.Context
	cancel            context.CancelCauseFunc
}

// NewClient validates config. The first call connects.
func NewClient(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("config.Endpoints is empty")
	}
	if config.Timeout < 0 || config.Timeout > retryWindow {
		return nil, fmt.Errorf("config.Timeout must be between 0 and %v, but is %v", retryWindow, config.Timeout)
	}
	c := &Client{
		header:  http.Header{"Content-Type": {"application/json"}, "Tenure-Release-Secret": {rand.Text()}},
		timeout: cmp.Or(config.Timeout, 30*time.Second),
		transport: &http.Transport{
			TLSClientConfig:     config.TLS,
			TLSHandshakeTimeout: defaultAttemptTimeout,
			MaxIdleConnsPerHost: 32,
			IdleConnTimeout:     30 * time.Second,
		},
	}
	c.transport.DialContext = c.dialAddresses
	for _, endpoint := range config.Endpoints {
		parsed, err := url.Parse(strings.TrimRight(strings.TrimSpace(endpoint), "/"))
		if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" || parsed.Path != "" {
			return nil, fmt.Errorf("endpoint %q must have the form http[s]://HOST:PORT", endpoint)
		}
		if parsed.Scheme == "http" && (config.AccessToken != "" || config.TLS != nil) {
			return nil, fmt.Errorf("endpoint %q must use https with config.AccessToken or config.TLS", endpoint)
		}
		c.endpoints = append(c.endpoints, parsed.Scheme+"://"+parsed.Host)
	}
	if config.AccessToken != "" {
		c.header.Set("Authorization", "Bearer "+strings.TrimSpace(config.AccessToken))
	}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	return c, nil
}

// lookupHost resolves an endpoint's name. Tests replace it.
var lookupHost = net.DefaultResolver.LookupHost

// addressOffsetKey is the context key of a request's pass through the endpoints.
type addressOffsetKey struct{}

// dialAddresses starts each pass through the endpoints at the next address of their names,
// because that of a paused server accepts connections.
func (c *Client) dialAddresses(ctx context.Context, network, hostAndPort string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, defaultAttemptTimeout)
	defer cancel()
	host, port, err := net.SplitHostPort(hostAndPort)
	if err != nil {
		return nil, err
	}
	addresses, err := lookupHost(ctx, host)
	offset, _ := ctx.Value(addressOffsetKey{}).(int)
	dialer := net.Dialer{Timeout: max(time.Second, defaultAttemptTimeout/time.Duration(max(1, len(addresses))))}
	for index := range addresses {
		var connection net.Conn
		address := net.JoinHostPort(addresses[(offset+index)%len(addresses)], port)
		if connection, err = dialer.DialContext(ctx, network, address); err == nil {
			return connection, nil
		}
	}
	return nil, err
}

// Close ends the streams and closes the connections. Locks that are still held are lost, and expire with their leases.
func (c *Client) Close() {
	c.cancel(&Error{Code: "closed", Message: "the client is closed"})
	c.transport.CloseIdleConnections()
}
