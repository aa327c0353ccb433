/* Routes packets among TUN devices, with a delay between sites. Usage: router DELAY_MS N:SITE...
   Device tN has the address 10.9.0.N. The site * is beside all others. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

struct packet {
  struct packet *next;
  long due_ns;
  int size, device;
  unsigned char bytes[];
};

static struct packet *first, *last;
static int device_of[256];
static char site_of[256];

static long now_ns(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000L + time.tv_nsec;
}

static void route(const unsigned char *bytes, int size, long delay_ns) {
  int from = bytes[15], to = bytes[19];
  if (bytes[0] >> 4 != 4 || !device_of[to]) return;
  if (site_of[from] == site_of[to] || site_of[from] == '*' || site_of[to] == '*') {
    (void)!write(device_of[to], bytes, size);
    return;
  }
  struct packet *packet = malloc(sizeof *packet + size);
  *packet = (struct packet){NULL, now_ns() + delay_ns, size, device_of[to]};
  memcpy(packet->bytes, bytes, size);
  *(first ? &last->next : &first) = packet;
  last = packet;
}

int main(int count, char **words) {
  long delay_ns = atol(words[1]) * 1000000;
  int devices = count - 2;
  struct pollfd polled[devices];
  for (int i = 0; i < devices; i++) {
    int n = atoi(words[i + 2]);
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    snprintf(request.ifr_name, IFNAMSIZ, "t%d", n);
    site_of[n] = strchr(words[i + 2], ':')[1];
    device_of[n] = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    polled[i] = (struct pollfd){device_of[n], POLLIN};
    if (ioctl(device_of[n], TUNSETIFF, &request)) return 1;
  }
  for (unsigned char buffer[65536];;) {
    long now = now_ns();
    while (first && first->due_ns <= now) {
      struct packet *due = first;
      (void)!write(due->device, due->bytes, due->size);
      first = due->next;
      free(due);
    }
    struct timespec wait = {0, first ? first->due_ns - now : 100000000};
    if (ppoll(polled, devices, &wait, NULL) <= 0) continue;
    for (int i = 0; i < devices; i++)
      for (int size, turn = 0; turn < 256 && (size = read(polled[i].fd, buffer, sizeof buffer)) > 0; turn++)
        route(buffer, size, delay_ns);
  }
}
