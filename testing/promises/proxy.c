// Stands at every node's peer address, and treats the bytes of each link as the file LINKS says at that moment.
// `proxy.py` builds and drives it:
//
//     proxy LINKS LAGS [NODE PUBLIC_PORT HIDDEN_PORT]...
//
// Each direction of a connection has a thread, so a busy link delays no other. The program ends with its input.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { SECOND = 1000000000, TICK = SECOND / 100, MOST_READ = 256 << 10 };

// By sender and then receiver. `Proxy.update` writes the fields in this order.
typedef volatile struct { int64_t delay_ns, rate, largest, blocked; } Link;
static Link *links, plain_link;

static struct node { const char *name; int listener, hidden_port; } *nodes;
static int node_count, lags;

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

// Waits until `socket` can be read, and says whether it can. A negative socket or deadline stands for none.
static bool await(int socket, int64_t deadline) {
    int64_t left = deadline - now();
    struct timespec timeout = {left > 0 ? left / SECOND : 0, left > 0 ? left % SECOND : 0};
    bool can_read = ppoll(&(struct pollfd){socket, POLLIN, 0}, 1, deadline < 0 ? NULL : &timeout, NULL) > 0;
    int64_t lag = now() - deadline;
    if (left > 0 && lag > TICK) dprintf(lags, "%f %f\n", 1.0 * deadline / SECOND, 1.0 * lag / SECOND);
    return can_read;
}

static void *allocate(size_t size) {
    void *memory = malloc(size);
    if (!memory) err(1, "malloc");
    return memory;
}

static pthread_t spawn(void *(*function)(void *), void *argument) {
    pthread_t thread;
    if ((errno = pthread_create(&thread, NULL, function, argument))) err(1, "pthread_create");
    return thread;
}

// One direction of a connection. Its chunks are in flight, and arrive in order even if the delay changes.
struct chunk { struct chunk *next; int64_t due; ssize_t length; char bytes[]; };
struct stream { int from, to; Link *link; struct chunk *first, *last; };

// Delivers the chunks that come due until `await` would have returned.
static void deliver_until(struct stream *stream, int socket, int64_t deadline) {
    for (struct chunk *chunk; (chunk = stream->first) && (deadline < 0 || chunk->due <= deadline);) {
        if (chunk->due > now()) {
            if (await(socket, chunk->due)) return;
            continue;
        }
        for (ssize_t sent = 0, more = 0; sent < chunk->length && more >= 0; sent += more)
            more = send(stream->to, chunk->bytes + sent, chunk->length - sent, MSG_NOSIGNAL);
        stream->first = chunk->next;
        free(chunk);
    }
    await(socket, deadline);
}

static void *pump(void *argument) {
    struct stream *stream = argument;
    Link *link = stream->link;
    for (char bytes[MOST_READ];;) {
        deliver_until(stream, stream->from, -1);
        int64_t rate = link->rate, share = rate / 50;
        ssize_t length = read(stream->from, bytes, 0 < share && share < MOST_READ ? share : MOST_READ);
        if (length <= 0) break;
        while (link->blocked) deliver_until(stream, -1, now() + TICK);
        int64_t largest = link->largest;
        if (0 < largest && largest < length) {
            deliver_until(stream, -1, now() + 2 * SECOND);
            break;
        }
        struct chunk *chunk = allocate(sizeof *chunk + length);
        *chunk = (struct chunk){NULL, now() + link->delay_ns, length};
        memcpy(chunk->bytes, bytes, length);
        *(stream->first ? &stream->last->next : &stream->first) = chunk;
        stream->last = chunk;
        if (rate) deliver_until(stream, -1, now() + length * SECOND / rate);
    }
    int64_t closes_at = now() + link->delay_ns;
    while (stream->first) deliver_until(stream, -1, stream->first->due);
    await(-1, closes_at);
    shutdown(stream->to, SHUT_RDWR);  // That ends the other direction too.
    return NULL;
}

// A socket on which `attach`, which is `bind` or `connect`, has succeeded, or else -1.
static int open_socket(__typeof__(bind) attach, int port) {
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    int fd = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    if (fd < 0) err(1, "socket");
    setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on);  // An accepted socket inherits this.
    if (attach(fd, (struct sockaddr *)&address, sizeof address) == 0) return fd;
    close(fd);
    return -1;
}

// The node that a greeting names beside `callee`, or -1.
static int find_caller(char *greeting, int callee) {
    for (char *word; (word = strsep(&greeting, " \t\r\n"));)
        for (int node = 0; node < node_count; node++)
            if (node != callee && !strcmp(word, nodes[node].name)) return node;
    return -1;
}

struct call { int socket, callee; };

static void *relay(void *argument) {
    struct call call = *(struct call *)argument;
    free(argument);
    char greeting[4096] = {0};  // It is one line of plain text.
    size_t length = 0;
    while (length + 1 < sizeof greeting && read(call.socket, greeting + length, 1) == 1 && greeting[length++] != '\n') {}
    int hidden = open_socket(connect, nodes[call.callee].hidden_port);
    if (hidden >= 0) {
        send(hidden, greeting, length, MSG_NOSIGNAL);
        int caller = find_caller(greeting, call.callee);
        struct stream there = {.from = call.socket, .to = hidden, .link = &plain_link};
        struct stream back = {.from = hidden, .to = call.socket, .link = &plain_link};
        if (caller >= 0) {
            there.link = &links[caller * node_count + call.callee];
            back.link = &links[call.callee * node_count + caller];
        }
        pthread_t other = spawn(pump, &back);
        pump(&there);
        pthread_join(other, NULL);
        close(hidden);
    }
    close(call.socket);
    return NULL;
}

static void *accept_calls(void *argument) {
    for (struct node *node = argument;;) {
        struct call *call = allocate(sizeof *call);
        *call = (struct call){accept(node->listener, NULL, NULL), node - nodes};
        if (call->socket < 0) err(1, "accept for %s", node->name);
        pthread_detach(spawn(relay, call));
    }
}

int main(int count, char **words) {
    struct rlimit files;
    getrlimit(RLIMIT_NOFILE, &files);
    setrlimit(RLIMIT_NOFILE, &(struct rlimit){files.rlim_max, files.rlim_max});
    node_count = (count - 3) / 3;
    nodes = allocate(node_count * sizeof *nodes);
    links = mmap(NULL, node_count * node_count * sizeof *links, PROT_READ, MAP_SHARED, open(words[1], O_RDONLY), 0);
    if (links == MAP_FAILED) err(1, "%s", words[1]);
    if ((lags = open(words[2], O_WRONLY | O_CREAT | O_APPEND, 0600)) < 0) err(1, "%s", words[2]);
    for (struct node *node = nodes; node < nodes + node_count; node++) {
        words += 3;
        *node = (struct node){words[0], open_socket(bind, atoi(words[1])), atoi(words[2])};
        if (node->listener < 0 || listen(node->listener, SOMAXCONN)) err(1, "port %s of %s", words[1], words[0]);
        spawn(accept_calls, node);
    }
    dprintf(STDOUT_FILENO, "ready\n");
    while (!await(STDIN_FILENO, now() + TICK)) {}  // The ticks show a stall even if every link is idle.
}
