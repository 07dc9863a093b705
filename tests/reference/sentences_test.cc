#include "reference/sentences.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "reference/variants.h"

namespace ringcheck {
namespace {

void expect_true_of_request(const std::string& sentence, uint32_t number, const RequestStory& story) {
  const auto says = [&](std::string_view claim) {
    return sentence.find(fmt::format("#{} {} {}", number, story.text, claim)) != std::string::npos;
  };
  EXPECT_FALSE(is_atomic(story.verb) && story.fate == Fate::kRanInPart);
  EXPECT_TRUE(!says("was not yet visible") || !story.discarded);
  EXPECT_TRUE(!says("was acknowledged") || story.fate == Fate::kAcknowledged);
  EXPECT_TRUE(!says("ran, but its acknowledgement was lost") || story.fate == Fate::kAcknowledgementLost);
  EXPECT_TRUE((!says("failed") && !says("timed out")) || story.failed != kNone);
}

void expect_true_of_events(const std::string& sentence, const std::vector<Event>& events) {
  const auto says = [&](std::string_view claim) { return sentence.find(claim) != std::string::npos; };
  const auto has = [&](StepKind kind) {
    return std::ranges::any_of(events, [&](const Event& event) { return event.step.kind == kind; });
  };
  const bool crashed = has(StepKind::kCrash);
  const bool was_reset = crashed || std::ranges::count(events, Code::kReset, &Event::code) > 0;
  EXPECT_TRUE((!says(" was reset") && !says(" had been reset")) || was_reset);
  EXPECT_TRUE(!says(" died") || has(StepKind::kKillAdapter));
  EXPECT_TRUE(!says(" crashed.") || crashed);
  EXPECT_TRUE(!says("for a duplicate") || has(StepKind::kDiscard));
  EXPECT_TRUE(!says("A retransmitted copy") || has(StepKind::kAcceptCopy));
}

std::string opening_of(const std::string& fabric, const std::string& queue_pair, const std::string& rest) {
  const Program program =
      two_hosts(fabric, queue_pair, "qp side: tx <-> rx { path = 1; reliable = true; }" + rest);
  return fmt::format("{}", fmt::join(narrate(program, shortest_trace(program)).summary, " "));
}

TEST(Sentences, CountTheReceivesThatAnEndHas) {
  EXPECT_THAT(opening_of("", "depth = 8; notices = 2;", R"(
    process p on tx { for (n in 1..3) { send(q, 0); poll(q); } write(q, rx.x, 1); }
    service r on rx { await (x); loop { recv(q); } })"),
              testing::HasSubstr("2 of them"));
}

TEST(Sentences, LetNoAtomicRunInPart) {
  EXPECT_THAT(opening_of("loss = 1;", "", R"(
    process p on tx { fetch_add(q, rx.x, 1, x); if (poll(q) != OK) { write(side, rx.x, 3); } })"),
              testing::Not(testing::HasSubstr("in part")));
}

TEST(Sentences, CountOnlyTheResetsOfTheNewConnection) {
  EXPECT_THAT(opening_of("", "reuse = fresh;", R"(
    process p on tx { reset(q, 1); recv(side); reset(q, 2); send(q, 0); assert(poll(q) == OK); }
    process r on rx { reset(q, 1); send(side, 0); })"),
              testing::HasSubstr("only one end of q had been reset since they were last connected."));
}

TEST(Sentences, NameTheQueueThatHasNoEvent) {
  EXPECT_THAT(opening_of("", "", "process p on tx { arm(q, notices); await (has_event(q, notices) || x); }"),
              testing::HasSubstr("has_event(q, notices) = false"));
}

TEST(Sentences, DoNotTakeADiscardedWriteForALateOne) {
  EXPECT_THAT(opening_of("", "", R"(
    process p on tx {
      write(q, rx.x, 1); reset(q); send(side, 0); recv(side);
      write(q, rx.y, 1); poll(q); send(side, 0);
    }
    process r on rx { recv(side); reset(q); send(side, 0); recv(side); settle(q); assert(y); })"),
              testing::HasSubstr("write(q, rx.y, 1) was discarded"));
}

TEST(Sentences, ARecoveryHasNotEndedBeforeItStarts) {
  const Program program = program_of(
      "fabric { crashes = 1; } host h crashes { } process p on h { } recover on h { assert(false); }");
  EXPECT_THAT(narrate(program, shortest_trace(program)).cells,
              testing::Contains(testing::Field(&Cell::initial, "waits for a crash")));
}

}  // namespace

// The last sentence is the violation's own message, which can hold the user's words.
void expect_true_sentences(const Narration& narration) {
  for (size_t index = 0; index + 1 < narration.summary.size(); ++index) {
    const std::string& sentence = narration.summary[index];
    SCOPED_TRACE(sentence);
    expect_true_of_events(sentence, narration.events);
    for (uint32_t number = 1; number <= narration.requests.size(); ++number) {
      expect_true_of_request(sentence, number, narration.requests[number - 1]);
    }
  }
}

}  // namespace ringcheck
