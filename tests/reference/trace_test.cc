#include "reference/trace/trace.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "reference/trace/step_text.h"
#include "reference/variants.h"

namespace ringcheck {
namespace {

using enum StepKind;

template <typename Action>
std::string refusal_of(const Action& action) {
  try {
    action();
  } catch (const ReplayError& error) {
    return error.what();
  }
  return "accepted";
}

class TraceFile : public testing::Test {
 protected:
  static std::string reading(const std::string& text) {
    return refusal_of([&] { read_trace(text); });
  }
  // The file is written afresh, so its checksum is right.
  std::string replaying() const {
    return refusal_of([&] { replay(program_, read_trace(write_trace(trace_))); });
  }

  const Program program_ = litmus("blind-retry-ring");
  Trace trace_ = shortest_trace(program_);
  const std::string text_ = write_trace(trace_);
};

TEST_F(TraceFile, SurvivesReformatting) {
  EXPECT_EQ(replaying(), "accepted");
  EXPECT_EQ(write_trace(read_trace("\xEF\xBB\xBF" + nlohmann::json::parse(text_).dump(4) + "\r\n")), text_);
}

TEST_F(TraceFile, OneOfOver64MiBIsReadBack) {
  trace_.violation.message.assign(65 << 20, 'x');
  EXPECT_EQ(reading(write_trace(trace_)), "accepted");
}

TEST_F(TraceFile, APackedOneHasTheSameStepsAndNoticesDamage) {
  const Trace plain = trace_;
  trace_.packed = {pack_groups({plain.groups[0], {}}), pack_groups({plain.groups[1]})};
  trace_.packed_depth = 3;
  trace_.groups.erase(trace_.groups.begin(), trace_.groups.begin() + 2);
  const std::string text = write_trace(trace_);
  EXPECT_EQ(read_trace(text).steps(), plain.steps());
  EXPECT_EQ(read_trace(text).depth(), plain.depth() + 1);
  EXPECT_EQ(replaying(), "accepted");
  for (size_t at = text.find("\"packed\""); at < text.find("\"steps\""); ++at) {
    std::string damaged = text;
    damaged[at] ^= 1;
    EXPECT_NE(reading(damaged), "accepted") << "byte " << at;
  }
}

TEST_F(TraceFile, NoChangedByteGivesAnotherTrace) {
  for (size_t at = 0; at < text_.size(); ++at) {
    std::string damaged = text_;
    damaged[at] ^= 1;
    EXPECT_NE(reading(damaged), "accepted") << "byte " << at;
  }
}

TEST_F(TraceFile, SaysWhyItIsRefused) {
  const auto with = [&](const char* key, const nlohmann::json& value) {
    nlohmann::json json = nlohmann::json::parse(text_);
    json[key] = value;
    return reading(json.dump());
  };
  EXPECT_THAT(reading(text_.substr(0, 100)), testing::HasSubstr("not JSON"));
  EXPECT_THAT(reading("[1]"), testing::HasSubstr("`format`"));
  EXPECT_THAT(reading(std::string(1'000'000, '[')), testing::HasSubstr("nested"));
  EXPECT_THAT(reading(std::string(kMaxTraceBytes + 1, ' ')), testing::HasSubstr("larger than 512 MiB"));
  EXPECT_THAT(with("version", 5), testing::HasSubstr("format version 5"));
  EXPECT_THAT(with("fabric", 99), testing::HasSubstr("version 99 of the fabric"));
  EXPECT_THAT(with("depth", 3), testing::HasSubstr("checksum"));
  EXPECT_THAT(with("note", "added"), testing::HasSubstr("checksum"));
  EXPECT_THAT(with("opening", {"teleport 0"}), testing::HasSubstr("unknown kind of step"));
  EXPECT_THAT(with("opening", {"thread 4294967296"}), testing::HasSubstr("three numbers"));
}

TEST_F(TraceFile, AStepThatIsNotEnabledDoesNotReplay) {
  trace_.groups[0] = {{kAccept, 0}};
  EXPECT_THAT(replaying(), testing::HasSubstr("literal step 1 of 30, `accept`, is not enabled"));
}

TEST_F(TraceFile, ItMustEndExactlyAtItsViolation) {
  trace_.closing = {{kThread, 0}};
  EXPECT_THAT(replaying(), testing::HasSubstr("the run is over after 30"));
  trace_.closing.clear();
  trace_.groups.pop_back();
  EXPECT_THAT(replaying(), testing::HasSubstr("corrupt, but does not"));
  trace_.violation.kind = ViolationKind::kStuck;
  EXPECT_THAT(replaying(), testing::HasSubstr("stuck, but does not"));
}

TEST_F(TraceFile, TheStatedViolationMustBeTheOneMet) {
  ++trace_.violation.where.line;
  EXPECT_THAT(replaying(), testing::HasSubstr("not on line"));
  trace_.violation.kind = ViolationKind::kDuplicate;
  EXPECT_THAT(replaying(), testing::HasSubstr("ends in corrupt"));
}

TEST(MakeTrace, RefusesAPathThatDoesNotEndInTheViolation) {
  const Program program = litmus("deliver-duplicate");
  const auto making = [&](std::vector<StepId> path, ViolationKind kind) {
    return refusal_of([&] { make_trace(*literal_semantics(program), path, kind); });
  };
  EXPECT_EQ(making({0, 0}, ViolationKind::kDuplicate), "accepted");
  EXPECT_THAT(making({0}, ViolationKind::kDuplicate), testing::HasSubstr("does not"));
  EXPECT_THAT(making({0, 0}, ViolationKind::kSkipped), testing::HasSubstr("ends in duplicate"));
  EXPECT_THAT(making({0, 7}, ViolationKind::kDuplicate),
              testing::HasSubstr("step 2, with the id 7, is not enabled"));
  EXPECT_THAT(making({0, 0, 0}, ViolationKind::kDuplicate),
              testing::HasSubstr("step 3, with the id 0, is not enabled"));
}

TEST(MakeTrace, ShowsALateArrivalOnlyWhenItMatters) {
  const std::vector<Step> late = {{kThread},   {kTransmit},        {kTimeOutByLoss}, {kAccept},
                                  {kPlace, 1}, {kCompleteInError}, {kThread}};
  const Program indifferent = two_hosts("loss = 1;", "", R"(process p on tx { write(q, rx.x, 1); poll(q); }
    final rx.x == 0;)");
  const Trace trace = make_trace(indifferent, late, ViolationKind::kFinal);
  EXPECT_EQ(trace.depth(), late.size());
  EXPECT_EQ(
      trace.steps(),
      (std::vector<Step>{
          {kThread}, {kTransmit}, {kAccept}, {kPlace, 1}, {kTimeOutByLoss}, {kCompleteInError}, {kThread}}));

  const std::vector<Step> later = {{kThread},    {kTransmit}, {kTimeOutByLoss}, {kCompleteInError},
                                   {kThread, 1}, {kAccept},   {kPlace, 1}};
  const Program sensitive = two_hosts("loss = 1; cpu = sc;", "", R"(process p on tx { write(q, rx.x, 1); }
    process r on rx { x = 2; } final rx.x == 2;)");
  EXPECT_EQ(make_trace(sensitive, later, ViolationKind::kFinal).steps(), later);
}

}  // namespace
}  // namespace ringcheck
