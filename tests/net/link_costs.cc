// Measures what links between workers cost: CPU for a handshake and for a byte, and memory while idle. Both
// ends run on this one thread, over loopback, so the CPU figures are for the two together.
#include <fmt/core.h>
#include <malloc.h>

#include <ctime>

#include "base/error.h"
#include "net/endpoint.h"
#include "net/loop.h"
#include "net/test_cluster.h"

namespace ringcheck::net {
namespace {

constexpr size_t kLinks = 512;
constexpr size_t kBusyLinks = 64;

struct Counter final : LinkHandler {
  void on_open(LinkId /*link*/, const Identity& /*peer*/) override { ++opened; }
  void on_frame(LinkId /*link*/, ByteView /*frame*/) override { ++frames; }
  void on_close(LinkId /*link*/, const std::string& why) override { die(why); }

  size_t opened = 0;
  size_t frames = 0;
};

double cpu_us() { return 1e6 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void measure() {
  Loop loop;
  Counter counter;
  const EndpointOptions options{.tls = tls_among_workers(TestCluster())};
  Endpoint listener(loop.io(), options, counter);
  Endpoint dialer(loop.io(), options, counter);
  const Address address{"127.0.0.1", listener.listen({"127.0.0.1", 0})};

  const size_t heap_before = mallinfo2().uordblks;
  double began_us = cpu_us();
  std::vector<LinkId> links;
  while (links.size() < kLinks) links.push_back(dialer.dial(address));
  while (counter.opened < 2 * kLinks) loop.turn(1);
  fmt::print("a handshake: {:.0f} us\n", (cpu_us() - began_us) / kLinks);
  fmt::print("an idle end: {} bytes\n", (mallinfo2().uordblks - heap_before) / kLinks / 2);

  for (const size_t bytes : {100, 4096, 65536, 262144}) {
    const size_t frames = std::min<size_t>(200'000, (size_t{2} << 30) / bytes);
    began_us = cpu_us();
    counter.frames = 0;
    for (size_t sent = 0; sent < frames; sent += kBusyLinks) {
      for (size_t i = 0; i < kBusyLinks; ++i) dialer.send(links[i], Bytes(bytes));
      while (counter.frames < sent + kBusyLinks) loop.turn(1);
    }
    const double frame_us = (cpu_us() - began_us) / static_cast<double>(counter.frames);
    fmt::print("a frame of {} bytes: {:.1f} us, or {:.2f} ns a byte\n", bytes, frame_us,
               1000 * frame_us / static_cast<double>(bytes));
  }
}

}  // namespace
}  // namespace ringcheck::net

int main() {
  mallopt(M_MMAP_THRESHOLD, 4 << 20);  // As in a worker.
  mallopt(M_TRIM_THRESHOLD, 64 << 20);
  ringcheck::net::raise_descriptor_limit();
  ringcheck::net::measure();
}
