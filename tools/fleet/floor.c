// A store with no logic: it only sends the messages and makes the syncs that a replicated store must.
// Its latency is the floor of a network and its disks for one message pattern. See docs/fleet.md.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

// A call's reply has its type plus GET_REPLY. A get is confirmed by both secondaries, and a fenced put first asks one other node.
enum { GET, PUT, UNCONFIRMED_GET, FENCED_PUT, GET_REPLY, PUT_REPLY, UNCONFIRMED_GET_REPLY, FENCED_PUT_REPLY, APPEND, ACK, PING, CHECK, CHECK_REPLY, SUBSCRIBE, FEED, HELLO };
enum { CALL_TYPE_COUNT = GET_REPLY };
enum { MAX_NODES = 1024, RING_SIZE = 1 << 16, BASE_PORT = 9000, JOURNAL_BYTES = 64 << 20 };
enum { TRIPLE_COUNT = 7, FEED_INTERVAL_MS = 100, FEED_BYTES_PER_OPERATION = 81 };
typedef struct { uint32_t length; uint16_t type, node; uint64_t id; } Header;
typedef struct {
  int fd, is_dirty;
  char *input, *output;
  size_t input_size, input_capacity, output_size, output_capacity;
} Link;
typedef struct { Link *client; uint64_t id; int type, missing_count; } PendingCall;
typedef struct { int node; uint64_t id; } SyncWaiter;

static int node_count, nodes_per_host, self, feed_bytes, epoll_fd, sync_request_fd, sync_done_fd, is_syncing, is_server;
static struct sockaddr_in addresses[MAX_NODES];
static Link *peers[MAX_NODES], *dirty[RING_SIZE], *readers[4096];
static int dirty_count, reader_count, waiter_counts[2], open_batch;
static PendingCall pending[RING_SIZE];
static SyncWaiter waiters[2][RING_SIZE];
static uint64_t next_call_id, measure_from, measure_to;
static uint32_t *samples[CALL_TYPE_COUNT];
static size_t sample_counts[CALL_TYPE_COUNT];
static char filler[1 << 20] __attribute__((aligned(4096)));

static double get_option(const char *name, double fallback) { const char *text = getenv(name); return text ? atof(text) : fallback; }
static uint64_t get_micros(clockid_t clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec * 1000000ull + t.tv_nsec / 1000; }
static uint64_t get_now(void) { return get_micros(CLOCK_MONOTONIC); }
static void set_tcp_option(int fd, int name, int value) { setsockopt(fd, IPPROTO_TCP, name, &value, sizeof value); }

static Link *create_link(int fd) {
  Link *link = calloc(1, sizeof *link);
  link->fd = fd;
  fcntl(fd, F_SETFL, O_NONBLOCK);
  set_tcp_option(fd, TCP_NODELAY, 1);
  epoll_ctl(epoll_fd, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.ptr = link}});
  return link;
}

static Link *open_link(int node) {
  int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  if (fd < 0) { perror("socket"); exit(1); }
  connect(fd, (struct sockaddr *)&addresses[node], sizeof addresses[node]);
  return create_link(fd);
}

static void send_message(Link *link, int type, uint64_t id, uint32_t length) {
  if (link->output_size + length > link->output_capacity) link->output = realloc(link->output, link->output_capacity = 2 * (link->output_size + length));
  memcpy(link->output + link->output_size, &(Header){length, type, self, id}, sizeof(Header));
  link->output_size += length;
  if (!link->is_dirty) { link->is_dirty = 1; dirty[dirty_count++] = link; }
}

static void flush_links(void) {
  int kept_count = 0;
  for (int i = 0; i < dirty_count; i++) {
    Link *link = dirty[i];
    ssize_t written = write(link->fd, link->output, link->output_size);
    if (written < 0) written = errno == EAGAIN ? 0 : link->output_size;
    memmove(link->output, link->output + written, link->output_size -= written);
    if (link->output_size) dirty[kept_count++] = link; else link->is_dirty = 0;
  }
  dirty_count = kept_count;
}

static void count_ack(uint64_t id) {
  PendingCall *call = &pending[id % RING_SIZE];
  if (--call->missing_count == 0) send_message(call->client, call->type + GET_REPLY, call->id, call->type == GET ? 560 : 32);
}

static void finish_sync(SyncWaiter waiter) {
  if (waiter.node == self) count_ack(waiter.id); else if (peers[waiter.node]) send_message(peers[waiter.node], ACK, waiter.id, 32);
}

static void wait_for_sync(int node, uint64_t id) {
  waiters[open_batch][waiter_counts[open_batch]++ % RING_SIZE] = (SyncWaiter){node, id};
}

// Nodes form three zones. Each belongs to TRIPLE_COUNT replica groups, with one node of each other zone.
static int get_secondary(int triple, int offset) {
  int zone_size = node_count / 3, zone = self / zone_size, target = (zone + offset) % 3;
  return target * zone_size + ((self % zone_size + (target - zone) * triple) % zone_size + zone_size) % zone_size;
}

static void send_to_secondaries(int secondary_count, int type, uint64_t id, uint32_t length) {
  int triple = random() % TRIPLE_COUNT;
  for (int offset = 1; offset <= secondary_count; offset++) if (peers[get_secondary(triple, offset)]) send_message(peers[get_secondary(triple, offset)], type, id, length);
}

static uint64_t add_pending_call(Link *client, Header header, int missing_count) {
  pending[next_call_id % RING_SIZE] = (PendingCall){client, header.id, header.type, missing_count};
  return next_call_id++;
}

static void replicate_put(uint64_t id) {
  send_to_secondaries(2, APPEND, id, 620);
  wait_for_sync(self, id);
}

static void handle_message(Link *link, Header header) {
  switch (header.type) {
    case GET: send_to_secondaries(2, PING, add_pending_call(link, header, 2), 32); break;
    case PUT: replicate_put(add_pending_call(link, header, 3)); break;
    case UNCONFIRMED_GET: send_message(link, UNCONFIRMED_GET_REPLY, header.id, 560); break;
    case FENCED_PUT: send_to_secondaries(1, CHECK, add_pending_call(link, header, 3), 64); break;
    case PING: send_message(link, ACK, header.id, 32); break;
    case CHECK: send_message(link, CHECK_REPLY, header.id, 32); break;
    case CHECK_REPLY: replicate_put(header.id); break;
    case APPEND: wait_for_sync(header.node, header.id); break;
    case ACK: count_ack(header.id); break;
    case HELLO: peers[header.node] = link; break;
    case SUBSCRIBE: readers[reader_count++] = link; break;
    case GET_REPLY: case PUT_REPLY: case UNCONFIRMED_GET_REPLY: case FENCED_PUT_REPLY:
      if (header.id >= measure_from && header.id < measure_to) samples[header.type - GET_REPLY][sample_counts[header.type - GET_REPLY]++] = get_now() - header.id;
  }
}

static size_t handle_messages(Link *link, char *bytes, size_t size) {
  size_t offset = 0;
  for (Header header; size - offset >= sizeof header; offset += header.length) {
    memcpy(&header, bytes + offset, sizeof header);
    if (size - offset < header.length) break;
    handle_message(link, header);
  }
  return offset;
}

static void read_link(Link *link) {
  static char buffer[1 << 18];
  ssize_t size;
  if ((size = read(link->fd, buffer, sizeof buffer)) <= 0) {
    if (size == 0 || errno != EAGAIN) epoll_ctl(epoll_fd, EPOLL_CTL_DEL, link->fd, NULL);
    return;
  }
  if (link->input_size + size > link->input_capacity) link->input = realloc(link->input, link->input_capacity = link->input_size + size);
  memcpy(link->input + link->input_size, buffer, size);
  size_t consumed = handle_messages(link, link->input, link->input_size += size);
  memmove(link->input, link->input + consumed, link->input_size -= consumed);
}

static void *run_journal(void *path) {
  int fd = open(path, O_WRONLY | O_CREAT | O_DIRECT, 0600);
  if (lseek(fd, 0, SEEK_END) < JOURNAL_BYTES) for (int offset = 0; offset < JOURNAL_BYTES; offset += sizeof filler) pwrite(fd, filler, sizeof filler, offset);
  fsync(fd);
  for (uint64_t count, offset = 0; read(sync_request_fd, &count, 8) == 8;) {
    size_t size = fmin((count * 620 + 4095) / 4096 * 4096, sizeof filler);
    if (offset + size > JOURNAL_BYTES) offset = 0;
    if (pwrite(fd, filler, size, offset) < 0 || fdatasync(fd) < 0) { perror("journal"); exit(1); }
    offset += size;
    eventfd_write(sync_done_fd, 1);
  }
  return NULL;
}

static void poll_events(int64_t timeout_us, Link *listener, Link *sync_done) {
  struct epoll_event events[256];
  int count = epoll_pwait2(epoll_fd, events, 256, &(struct timespec){0, fmin(fmax(timeout_us, 0), 100000) * 1000}, NULL);
  for (int i = 0; i < count; i++) {
    Link *link = events[i].data.ptr;
    if (link == listener) {
      for (int fd; (fd = accept(link->fd, NULL, NULL)) >= 0;) create_link(fd);
    } else if (link == sync_done) {
      eventfd_t ignored;
      eventfd_read(sync_done_fd, &ignored);
      for (int j = 0; j < waiter_counts[!open_batch] && j < RING_SIZE; j++) finish_sync(waiters[!open_batch][j]);
      waiter_counts[!open_batch] = is_syncing = 0;
    } else read_link(link);
  }
}

static void run_server(uint64_t start, uint64_t end, char *journal_path) {
  struct sockaddr_in local = addresses[self];
  int listen_fd = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listen_fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(listen_fd, (struct sockaddr *)&local, sizeof local) || listen(listen_fd, 65535)) { perror("bind"); exit(1); }
  Link *listener = create_link(listen_fd), *sync_done = create_link(sync_done_fd = eventfd(0, 0));
  sync_request_fd = eventfd(0, 0);
  pthread_create(&(pthread_t){0}, NULL, run_journal, journal_path);
  while (get_now() < start) usleep(1000);
  for (int triple = 0; triple < TRIPLE_COUNT; triple++) for (int offset = 1; offset <= 2; offset++) {
    int node = get_secondary(triple, offset);
    if (peers[node] || node > self) continue;
    peers[node] = open_link(node);
    send_message(peers[node], HELLO, 0, 32);
  }
  for (uint64_t now, next_feed = 0, reader_index = 0; (now = get_now()) < end;) {
    if (reader_count && now >= next_feed) {
      Link *reader = readers[reader_index++ % reader_count];
      if (reader->output_size < sizeof filler) send_message(reader, FEED, 0, feed_bytes);
      next_feed = fmax(next_feed, now - 20000) + FEED_INTERVAL_MS * 1000 / reader_count;
    }
    if (!is_syncing && waiter_counts[open_batch]) { is_syncing = 1; eventfd_write(sync_request_fd, waiter_counts[open_batch]); open_batch ^= 1; }
    flush_links();
    int64_t timeout_us = dirty_count ? 1000 : 100000;
    poll_events(reader_count ? fmin(timeout_us, (int64_t)(next_feed - now)) : timeout_us, listener, sync_done);
  }
}

static int compare_samples(const void *a, const void *b) { return (*(uint32_t *)a > *(uint32_t *)b) - (*(uint32_t *)a < *(uint32_t *)b); }

static void run_clients(uint64_t start, uint64_t load_start, uint64_t end) {
  int link_count = node_count, feed_count = get_option("READERS", 0) * node_count;
  double rate = get_option("RATE", 0), next_send = rate > 0 ? load_start : end;
  Link **links = calloc(link_count, sizeof *links);
  size_t sent_counts[CALL_TYPE_COUNT] = {0};
  for (int i = 0; i < link_count + feed_count; i++) {
    uint64_t due = start + (load_start - start) * 0.7 * i / (link_count + feed_count);
    while (get_now() < due) { flush_links(); poll_events(due - get_now(), NULL, NULL); }
    Link *link = open_link((i + self) % node_count);
    if (i < link_count) links[i] = link;
    send_message(link, i < link_count ? UNCONFIRMED_GET : SUBSCRIBE, 0, 64);
  }
  measure_from = load_start + 5000000, measure_to = end - 2000000;
  for (int i = 0; i < CALL_TYPE_COUNT; i++) samples[i] = malloc(rate * (end - load_start) / 1e6 * sizeof(uint32_t) + 4096);
  for (uint64_t now; (now = get_now()) < end;) {
    for (; next_send <= now; next_send -= log(1 - drand48()) * 1e6 / rate) {
      double draw = drand48();
      int type = draw < 0.71 ? GET : draw < 0.72 ? UNCONFIRMED_GET : draw < 0.99 ? PUT : FENCED_PUT;
      sent_counts[type] += (uint64_t)next_send >= measure_from && (uint64_t)next_send < measure_to;
      send_message(links[random() % link_count], type, next_send, type == PUT || type == FENCED_PUT ? 600 : 64);
    }
    flush_links();
    poll_events(next_send - now, NULL, NULL);
  }
  // Prints every thousandth of each distribution, in microseconds; -1 is an unanswered request.
  for (int i = 0; i < CALL_TYPE_COUNT && rate > 0; i++) {
    qsort(samples[i], sample_counts[i], sizeof(uint32_t), compare_samples);
    fputs((char *[]){"get", "put", "unconfirmed_get", "fenced_put"}[i], stdout);
    for (size_t rank = 0; rank < 1000; rank++) {
      size_t index = (rank + 0.5) * sent_counts[i] / 1000;
      printf(" %d", index < sample_counts[i] ? (int)samples[i][index] : -1);
    }
    puts("");
  }
}

// floor server|client INDEX START LOAD_START END JOURNAL_PATH SERVER..., with times in Unix seconds.
int main(int argc, char **argv) {
  if (argc < 8) return 2;
  struct rlimit limit;
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_TIMERSLACK, 1000);
  is_server = !strcmp(argv[1], "server"), self = atoi(argv[2]);
  nodes_per_host = get_option("NODES_PER_HOST", 2), node_count = (argc - 7) * nodes_per_host;
  feed_bytes = get_option("NODE_RATE", 0) * FEED_BYTES_PER_OPERATION * FEED_INTERVAL_MS / 1000;
  srandom(get_now() + self), srand48(get_now() + self);
  for (int node = 0; node < node_count; node++) {
    addresses[node] = (struct sockaddr_in){AF_INET, htons(BASE_PORT + node % nodes_per_host), *(struct in_addr *)gethostbyname(argv[7 + node / nodes_per_host])->h_addr};
  }
  epoll_fd = epoll_create1(0);
  int64_t offset = get_now() - get_micros(CLOCK_REALTIME);
  uint64_t start = atoll(argv[3]) * 1000000 + offset, load_start = atoll(argv[4]) * 1000000 + offset, end = atoll(argv[5]) * 1000000 + offset;
  if (is_server) run_server(start, end, argv[6]); else run_clients(start, load_start, end);
  return 0;
}
