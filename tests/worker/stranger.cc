// stranger CLUSTER_JSON ADDRESS JOB SEARCH TOKEN, for tests/cluster/test_strangers.py: a process that has
// only worker.key tells the member at ADDRESS, in the name of each of that scheduler's first members, that
// its proof goes on by levels. It runs until it is killed.
#include <span>

#include "base/build_id.h"
#include "net/endpoint.h"
#include "net/loop.h"
#include "net/secrets.h"
#include "search/links/frame.h"
#include "worker/worker.h"

namespace ringcheck {
namespace {

constexpr MemberId kFirstMembers = 32;

class Deaf final : public net::LinkHandler {
  void on_open(net::LinkId /*link*/, const net::Identity& /*peer*/) override {}
  void on_frame(net::LinkId /*link*/, net::ByteView /*frame*/) override {}
  void on_close(net::LinkId /*link*/, const std::string& /*why*/) override {}
};

[[noreturn]] void pass_for_members(std::span<char*> words) {
  net::Loop loop;
  Deaf deaf;
  net::Endpoint endpoint(loop.io(),
                         {.tls = net::tls_among_workers(read_cluster_file(words[1])),
                          .self = {std::string(build_id()), net::random_id()},
                          .own_secret = net::random_bytes(32)},
                         deaf);
  const net::LinkId link = endpoint.dial(net::parse_address(words[2]));
  const MemberId first = std::stoull(words[5]) << 32;
  for (MemberId from = first; from < first + kFirstMembers; ++from) {
    for (MemberId to = first; to < first + kFirstMembers; ++to) {
      const fleet::Envelope envelope{std::stoull(words[3]), from, to};
      const search::Framer framer{search::job_of(words[4]), from};
      const std::string frame =
          std::string(reinterpret_cast<const char*>(&envelope), sizeof envelope) +
          *framer.seal(to, {.kind = search::FrameKind::kProbe, .lane = search::Lane::kLevels});
      endpoint.send(link, {frame.begin(), frame.end()});
    }
  }
  for (;;) loop.turn(100);
}

}  // namespace
}  // namespace ringcheck

// NOLINTNEXTLINE(bugprone-exception-escape): the test sees that it has ended.
int main(int count, char** words) { ringcheck::pass_for_members({words, static_cast<size_t>(count)}); }
