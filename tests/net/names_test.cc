#include "net/names.h"

#include <gtest/gtest.h>

#include <atomic>

namespace ringcheck::net {
namespace {

std::atomic<bool> slow_name_hangs = false;
std::atomic<int> slow_look_ups = 0;

FoundHost ask_fake_server(const Address& address) {
  if (address.host == "slow") {
    ++slow_look_ups;
    slow_name_hangs.wait(true);
  }
  return ask_name_servers({"127.0.0.1", address.port});
}

TEST(Names, ANameServerThatIsDownIsNoUnknownHost) {
  EXPECT_EQ(look_up_error(EAI_NONAME), asio::error::host_not_found);
  EXPECT_EQ(look_up_error(EAI_AGAIN), asio::error::host_not_found_try_again);
  errno = EMFILE;
  EXPECT_EQ(look_up_error(EAI_SYSTEM), asio::error::no_descriptors);
}

TEST(Names, OneThatGetsNoAnswerHoldsUpNoOtherAndKeepsItsLast) {
  asio::io_context io;
  std::vector<std::string> found;
  const auto begin = [&](const std::string& host) {
    asio::co_spawn(io, look_up({host, 1}, ask_fake_server),
                   [&, host](const std::exception_ptr&, const FoundHost& answer) {
                     EXPECT_EQ(answer.endpoints.size(), 1);
                     found.push_back(host);
                   });
  };
  const auto run_until = [&](size_t count) {
    for (io.restart(); found.size() < count;) io.run_one();
  };
  const auto let_it_answer = [] {
    slow_name_hangs = false;
    slow_name_hangs.notify_all();
  };
  slow_name_hangs = true;
  for (const char* host : {"slow", "slow", "quick"}) begin(host);
  run_until(1);
  EXPECT_EQ(found[0], "quick");
  let_it_answer();
  run_until(3);
  EXPECT_EQ(slow_look_ups, 1);

  slow_name_hangs = true;
  begin("slow");
  run_until(4);
  let_it_answer();
}

}  // namespace
}  // namespace ringcheck::net
