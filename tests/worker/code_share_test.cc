#include "worker/code_share.h"

#include <gtest/gtest.h>

#include <atomic>
#include <deque>
#include <future>
#include <latch>
#include <thread>

namespace ringcheck::fleet {
namespace {

constexpr CodeEffort kQuickCode = CodeEffort::kQuickToCompile;

// Several pieces long.
std::string long_object() {
  std::string bytes;
  while (bytes.size() < 700'000) bytes += std::to_string(bytes.size());
  return bytes;
}

// Member n fetches from member n - 1.
class SharedCode : public testing::Test {
 protected:
  void add(const std::string& purpose = "a search") {
    const MemberId id = shares.size();
    shares.emplace_back(Peer{id}, id == 0 ? std::nullopt : std::optional(Peer{id - 1}), purpose);
  }

  std::future<std::string> begin(MemberId member, CodeEffort effort = kQuickCode) {
    return std::async(std::launch::async,
                      [=, this] { return shares[member].get(effort, own, stop.get_token()); });
  }

  void exchange() {
    now_us += 100'000;
    for (CodeShare& share : shares) {
      for (auto& [to, bytes] : share.take_letters(now_us)) {
        ++letters;
        for (int copies = meddle(bytes); copies > 0; --copies) shares[to.member].receive(bytes);
      }
    }
    std::this_thread::yield();
  }

  bool is_right(std::future<std::string> code) {
    while (code.wait_for(std::chrono::seconds(0)) != std::future_status::ready) exchange();
    return code.get() == long_object();
  }

  std::deque<CodeShare> shares;
  std::atomic<int> compiles = 0;
  CodeSource own = [this](CodeEffort) {
    ++compiles;
    return long_object();
  };
  std::function<int(std::string&)> meddle = [](std::string&) { return 1; };
  std::stop_source stop;
  uint64_t now_us = 0;
  int letters = 0;
};

TEST_F(SharedCode, AChainWaitsForOneCompileHoweverLongOverLinksThatLoseAndRepeat) {
  std::latch compiled(1);
  own = [&, usual = own](CodeEffort effort) {
    compiled.wait();
    return usual(effort);
  };
  meddle = [&](std::string&) { return letters % 7 == 0 ? 0 : letters % 5 == 0 ? 2 : 1; };
  for (int member = 0; member < 3; ++member) add();
  std::array codes = {begin(2), begin(1), begin(0)};
  while (letters < 1000) exchange();
  compiled.count_down();
  for (auto& code : codes) EXPECT_TRUE(is_right(std::move(code)));
  EXPECT_EQ(compiles, 1);
}

TEST_F(SharedCode, DamagedCodeIsNotRun) {
  add();
  add();
  meddle = [](std::string& bytes) {
    if (bytes.size() > 1000) bytes[1000] ^= 1;
    return 1;
  };
  EXPECT_TRUE(is_right(begin(0)));
  EXPECT_TRUE(is_right(begin(1)));
  EXPECT_EQ(compiles, 2);
}

TEST_F(SharedCode, NorIsThatOfAnotherSearchOrProcessor) {
  add();
  add("another");
  EXPECT_TRUE(is_right(begin(0)));
  EXPECT_TRUE(is_right(begin(1)));
  EXPECT_EQ(compiles, 2);
}

TEST_F(SharedCode, NobodyWaitsLongForCodeThatItsSourceIsNotMaking) {
  add();
  add();
  EXPECT_TRUE(is_right(begin(1, CodeEffort::kQuickToRun)));
  const CodeSource failing = [](CodeEffort) -> std::string { throw std::runtime_error("killed"); };
  EXPECT_THROW(shares[0].get(kQuickCode, failing, {}), std::runtime_error);
  EXPECT_TRUE(is_right(begin(1)));
}

TEST_F(SharedCode, AStopEndsTheWait) {
  add();
  add();
  auto code = begin(1);
  stop.request_stop();
  code.wait();
  EXPECT_EQ(compiles, 1);
}

}  // namespace
}  // namespace ringcheck::fleet
