#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "coordinator/api/access.h"
#include "coordinator/common/encoding.h"
#include "coordinator/common/newest_night.h"
#include "coordinator/store/job_index.h"

namespace ringcheck::coordinator {
namespace {

// Stores in use hold entries like this one, of format 1, so it must stay readable.
constexpr const char* kSavedEntry = R"({"format": 1, "id": 18446744073709551615, "previous": 3, "change": {
  "submissions": [{"job": 1, "user": "ada", "key": "k", "file": "a.ring", "text": "t", "defines": {"N": "2"},
    "params": "{\"N\":2}", "tags": {}, "max_states": 5, "max_depth": 6, "workers": 0, "reuse": true,
    "text_bytes": 11, "identity": "i", "submitted_ms": 7, "night": "2027-01-04"}],
  "endings": [{"job": 1, "verdict": "safe", "states": 4, "result": "r", "trace": "", "build": "b",
    "reused_from": 0, "finished_ms": 8}],
  "cancellations": [{"job": 1, "user": "ada"}], "tenures": [{"token": 2, "coordinator": 1, "process": 9}],
  "revocations": [{"user": "bob", "before_ms": 10}]}})";

TEST(Records, KeepTheirStoredForm) {
  const LogEntry entry = decode_entry(compress(kSavedEntry));
  const auto written = nlohmann::json::parse(expand(encode_entry(entry).value()));
  EXPECT_EQ(written.at("format"), 2);
  // Later formats only add.
  for (const auto& step : nlohmann::json::diff(nlohmann::json::parse(kSavedEntry), written))
    EXPECT_TRUE(step.at("op") == "add" || step.at("path") == "/format") << step;
}

TEST(Records, AWorkersRevocationNeedsNoTime) {
  const LogEntry entry = decode_entry(compress(R"({"format": 3, "id": 2, "previous": 1,
      "change": {"revoked_workers": [{"name": "w", "ids": ["1"], "undo": false}]}})"));
  EXPECT_EQ(entry.change.revoked_workers, (std::vector<WorkerRevocation>{{"w", {"1"}}}));
}

// No value is a default, so a field that is renamed or dropped shows.
TEST(Records, KeepEveryFieldOfFormat3) {
  const auto change = nlohmann::json::parse(R"({
    "submissions": [{"job": 2, "user": "ada", "key": "k", "file": "a.ring", "text": "t", "text_bytes": 3,
      "defines": {"N": "2"}, "params": "{}", "tags": {"a": "b"}, "max_states": 5, "max_depth": 6, "workers": 7,
      "exhaustive": true, "reuse": false, "identity": "i", "meaning": "m", "submitted_ms": 8, "night": "n",
      "assumptions": true, "weakenings": {"c": "d"}, "weakens": 1, "build": "b", "states_usual_depth": true,
      "time": {"max_ms": 18, "finish_by_ms": 19, "first_trace": true, "shortest_trace": false},
      "rung": {"ladder": "l", "parameter": "N", "size": 2, "asked": 20}}],
    "endings": [{"job": 2, "verdict": "safe", "states": 9, "result": "r", "trace": "t", "build": "b",
      "reused_from": 1, "finished_ms": 10, "weakened": [3], "cut_short": true, "other_text": true,
      "weakenings": {"e": "f"}, "searched_by": [{"name": "w", "id": "1", "former": ["0"]}], "attempt": 1,
      "elapsed_ms": 21, "not_reached": true}],
    "cancellations": [{"job": 2, "user": "ada"}],
    "tenures": [{"token": 4, "coordinator": 1, "process": 11, "list_key": "l"}],
    "revocations": [{"user": "ada", "before_ms": 12}],
    "restores": [{"at_ms": 13, "asked_ms": 14, "gives_up": [5]}],
    "early_traces": [{"job": 2, "depth": 15, "violation": "v", "trace": "t"}],
    "runs": [{"id": 16, "user": "ada", "run": "r/n", "origin": "o", "keys": {"e": "k"}, "at_ms": 17,
      "night": "n"}],
    "revoked_workers": [{"name": "w", "ids": ["1"], "undo": true, "at_ms": 18}], "utc_offset_s": -3600})");
  const nlohmann::json saved = {{"format", 3}, {"id", 1}, {"previous", 2}, {"change", change}};
  const LogEntry entry = decode_entry(compress(saved.dump()));
  EXPECT_EQ(nlohmann::json::parse(expand(encode_entry(entry).value())).at("change"), change);
}

TEST(Records, AJobOfAnEarlierReleaseAsksForTheShortestTrace) {
  const auto change =
      nlohmann::json::parse(R"({"submissions": [{"job": 1}, {"job": 2, "time": {"max_ms": 5}}]})");
  const nlohmann::json saved = {{"format", 3}, {"id", 1}, {"previous", 2}, {"change", change}};
  const LogEntry entry = decode_entry(compress(saved.dump()));
  EXPECT_STREQ(entry.change.submissions.at(0).time.trace_asked(), "shortest");
  EXPECT_STREQ(entry.change.submissions.at(1).time.trace_asked(), "shortest");
}

TEST(Records, KeepAnyTextAndSkipWhatALaterReleaseAdds) {
  for (const std::string text : {"", R"(a"b\"c\)", R"("}],:{[ )", "zoë\n\t\x01\x7f", R"(\u0041)"}) {
    const Submission job{.key = text, .defines = SharedPairs(SharedPairs::Pairs{{text, text}})};
    auto stored = nlohmann::json::parse(expand(encode_entry({.change = {.submissions = {job}}}).value()));
    nlohmann::json& item = stored["change"]["submissions"][0];
    EXPECT_EQ(item.at("key"), text);
    item["added"] = {{"key", {text, nullptr, -1.5}}, {"job", 7}};
    const Submission read = decode_entry(compress(stored.dump())).change.submissions.at(0);
    EXPECT_EQ(std::tie(read.job, read.key, read.defines.pairs()),
              std::tie(job.job, text, job.defines.pairs()));
  }
}

TEST(Records, RefuseALaterFormatOrRelease) {
  nlohmann::json newer = nlohmann::json::parse(kSavedEntry);
  newer["format"] = 4;
  EXPECT_EQ(head_of_entry(compress(newer.dump())).value().previous, 3U);
  EXPECT_DEATH(decode_entry(compress(newer.dump())), "is in format 4");
  EXPECT_DEATH(decode_entry(encode_entry({.release = {own_release()[0] + 1, 0, 0}}).value()),
               "in use by ringcheck");
  const std::string own = encode_entry({.release = own_release()}).value();
  EXPECT_EQ(nlohmann::json::parse(expand(own)).at("format"), 3);
  EXPECT_EQ(decode_entry(own).release, own_release());
}

TEST(Records, HaveAHeadUnlessTheyAreDamaged) {
  std::string bytes =
      encode_entry({7, 6, {.submissions = {{.tags = {{"format", "x"}, {"id", "y"}}}}}}).value();
  const EntryHead head = head_of_entry(bytes).value();
  EXPECT_EQ(std::tuple(head.id, head.previous, head.expanded_bytes), std::tuple(7, 6, expand(bytes).size()));
  bytes[bytes.size() / 2] ^= 4;
  EXPECT_FALSE(head_of_entry(bytes));
  EXPECT_FALSE(head_of_entry(compress(R"({"format":1,"verdict":"safe"})")));
}

TEST(Records, AreBoundedHoweverWellTheyCompress) {
  EXPECT_FALSE(encode_entry({.change = {.submissions = {{.params = std::string(33 << 20, 'x')}}}}));
}

TEST(Records, ANightRunsFromNoonToNoon) {
  setenv("TZ", "UTC", 1);
  tzset();
  constexpr int64_t kNoonOfNewYear2027 = 1798804800000;
  EXPECT_EQ(night_of(kNoonOfNewYear2027 - 1), "2026-12-31");
  EXPECT_EQ(night_of(kNoonOfNewYear2027), "2027-01-01");
}

TEST(Records, OfTwoZonesTheOneCountsThatGaveTheNewestJobItsNight) {
  constexpr int64_t kNoonOfNewYear2027 = 1798804800000;
  agree_on_zone({3600, -3600, kNoUtcOffset});
  for (const char* night : {"2027-01-01", "2026-12-31"}) {
    note_newest_night(kNoonOfNewYear2027, night);
    EXPECT_EQ(night_of(kNoonOfNewYear2027 + 1), night);
  }
  agree_on_zone({});
}

TEST(JobIndex, KeepsTheFirstResultAndReusesOnlyVerdictsOfTheSameBuild) {
  JobIndex index;
  index.apply(
      {.submissions = {{.job = 1, .key = "1", .identity = "x"}, {.job = 2, .key = "2", .identity = "x"}}});
  index.apply({.endings = {{.job = 1, .verdict = "incomplete", .build = "b"},
                           {.job = 1, .verdict = "safe", .build = "b"}}});
  EXPECT_EQ(index.find(1)->ending->verdict, "incomplete");
  EXPECT_EQ(index.reusable("x", "b"), nullptr);
  index.apply({.endings = {{.job = 2, .verdict = "safe", .build = "b"}}});
  EXPECT_EQ(index.reusable("x", "b")->job, 2U);
  EXPECT_EQ(index.reusable("x", "other"), nullptr);
}

// A scheduler of 0.2.0 knows nothing of early traces.
TEST(JobIndex, NoEndingDropsAViolationThatWasShown) {
  JobIndex index;
  index.apply({.submissions = {{.job = 1, .identity = "x"}}, .early_traces = {{1, 5, "violation", "trace"}}});
  index.apply({.endings = {{.job = 1, .verdict = "safe", .build = "b"}}});
  EXPECT_EQ(index.find(1)->ending->verdict, "violation");
  EXPECT_EQ(index.find(1)->trace(), "trace");
  EXPECT_EQ(index.reusable("x", "b"), nullptr);
}

TEST(JobIndex, AVoidSafeDoesNotComeBackWhenTheRevocationIsLost) {
  for (const bool has_ended : {false, true}) {
    JobIndex index;
    index.apply(
        {.submissions = {{.job = 1, .key = "1", .identity = "x"}, {.job = 3, .key = "3", .identity = "x"}},
         .endings = {{.job = 1, .verdict = "safe", .build = "b"},
                     {.job = 3, .verdict = "safe", .build = "b", .reused_from = 1}}});
    if (has_ended) {
      index.apply({.endings = {{.job = 1, .verdict = "violation", .build = "b", .attempt = 1}}});
      for (const JobId job : {1, 3}) EXPECT_EQ(index.find(job)->ending.value().verdict, "violation");
      EXPECT_EQ(index.reusable("x", "b")->verdict, "violation");
    } else {
      index.apply({.early_traces = {{1, 5, "violation", "trace"}}});
      EXPECT_EQ(index.unfinished(), (std::set<JobId>{1, 3}));
      EXPECT_EQ(index.find(1)->trace(), "trace");
      EXPECT_EQ(index.reusable("x", "b"), nullptr);
    }
  }
}

TEST(Tokens, FailAfterAnyChange) {
  const std::string token = make_token("key", {"zoë.b", Role::kUser, 5});
  const auto caller = read_token("key", token);
  ASSERT_TRUE(caller);
  EXPECT_EQ(std::tuple(caller->user, caller->admin(), caller->issued_ms), std::tuple("zoë.b", false, 5));
  EXPECT_FALSE(read_token("another key", token));
  for (size_t i = 0; i < token.size(); ++i) {
    std::string changed = token;
    changed[i] ^= 1;
    EXPECT_FALSE(read_token("key", changed));
    EXPECT_FALSE(read_token("key", token.substr(0, i)));
  }
}

}  // namespace
}  // namespace ringcheck::coordinator
