#include "scheduler/protocol.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace ringcheck::fleet {
namespace {

JobSpec some_job() { return {7, "ada", {{{"a.ring", "text"}}, {{"SLOTS", "4"}}}, 1000, 50, 3}; }

TEST(Protocol, AJobArrivesAsItWasSent) {
  const auto start =
      std::get<Start>(decode_to_worker(encode(Start{std::make_shared<JobSpec>(some_job()), 9})));
  EXPECT_EQ(start.member, 9);
  EXPECT_EQ(start.job->variant, some_job().variant);
  EXPECT_EQ(identity_of(*start.job), identity_of(some_job()));
}

TEST(Protocol, AMessageOfTheWrongLengthIsRefused) {
  Hello hello{.id = 1, .name = "w", .crashed_in = {3}};
  hello.report.tasks.push_back({.job = 4, .status = {.suspects = {5, 6}}});
  std::vector<uint8_t> bytes = encode(hello);
  EXPECT_EQ(encode(decode_from_worker(bytes)), bytes);
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(decode_from_worker(std::span(bytes).first(size)), InputError);
  }
  bytes.push_back(0);
  EXPECT_THROW(decode_from_worker(bytes), InputError);
}

TEST(Protocol, IdentityFollowsTheVariantAndLimitsOnly) {
  const auto differs = [](auto change) {
    JobSpec job = some_job();
    change(job);
    return identity_of(job) != identity_of(some_job());
  };
  EXPECT_TRUE(differs([](JobSpec& job) { job.variant.files[0].text += " "; }));
  EXPECT_TRUE(differs([](JobSpec& job) { job.variant.defines["SLOTS"] = "5"; }));
  EXPECT_TRUE(differs([](JobSpec& job) { ++job.max_states; }));
  EXPECT_TRUE(differs([](JobSpec& job) { ++job.max_depth; }));
  EXPECT_FALSE(differs([](JobSpec& job) { ++job.workers; }));
}

}  // namespace
}  // namespace ringcheck::fleet
