// Results name their workers, and a revoked worker's work is in none.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "scheduler/scripted.h"

namespace ringcheck::fleet {
namespace {

using testing::ElementsAre;

class Revoking : public Scripted {
 protected:
  std::vector<std::string> named() const {
    std::vector<std::string> names;
    names.reserve(last_result.searched_by.size());
    for (const WorkerIdentity& worker : last_result.searched_by) names.push_back(worker.name);
    return names;
  }
};

TEST_F(Revoking, AResultNamesTheWorkersOfEarlierSearchesAndSchedulers) {
  add_workers({4, 4, 4});
  submit();
  go_on();
  fail(Failed::kSickWorker);
  run_for(2000);
  change_scheduler();
  run_for(2000);
  finish();
  EXPECT_THAT(named(), ElementsAre("1", "2"));
}

TEST_F(Revoking, NoGroupIsAssignedBeforeItsNamesAreSaved) {
  add_workers({4, 4});
  scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}, .workers = 2});
  scheduler->tick();
  ASSERT_EQ(placed.size(), 2);
  for (const Done& done : std::exchange(writes, {})) done(WriteFate::kUnknown);
  clock_ms += 500;
  scheduler->tick();
  EXPECT_EQ(task().term, 0);
  run_for(100);
  EXPECT_NE(task().term, 0);
}

TEST_F(Revoking, AJobBeginsAgainThoughItsRevokedWorkerHasLeftIt) {
  add_workers({4, 4});
  submit();
  go_on();
  fail(Failed::kSickWorker);
  const std::string old_search = task().identity;
  scheduler->revoke({.ids = {worker(1).id}});
  scheduler->receive(2, Finished{job, old_search, {"stale", ""}});
  run_for(300);
  EXPECT_TRUE(placed.back().start.job->stage.empty());
  finish();
  EXPECT_EQ(saved[job], "done");
  EXPECT_THAT(named(), ElementsAre("2"));
}

TEST_F(Revoking, AJobWhoseNoteIsLostBeginsAgain) {
  add_workers({4, 4});
  for (const bool has_ended : {false, true}) {
    scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}, .workers = 2});
    run_for(300);
    const TaskReport last = task();
    reports[1].tasks.clear();
    if (has_ended) reports[2].tasks.clear();
    note.clear();
    change_scheduler();
    if (has_ended) scheduler->receive(2, Finished{job, last.identity, {"safe", ""}, last.names_digest});
    run_for(5000);
    EXPECT_EQ(placed.back().start.job->attempt, 1);
    EXPECT_FALSE(saved.contains(job));
    finish();
  }
}

// Their logs may hold the states of a third worker, which had left the job.
TEST_F(Revoking, MembersThatRestartKeepTheirLogsOnlyIfTheNoteNamesThem) {
  add_workers({4, 4});
  for (const bool note_is_lost : {false, true}) {
    scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}, .workers = 2});
    run_for(300);
    for (auto& [link, report] : reports) report = {.logs = {job}};
    if (note_is_lost) note.clear();
    change_scheduler();
    for (const auto& [link, report] : reports) EXPECT_EQ(report.logs.empty(), note_is_lost);
    run_for(5000);
    finish();
    EXPECT_TRUE(saved.contains(job));
  }
}

// The older note names the first worker, whose logs may since have got the states of the second.
TEST_F(Revoking, LogsThatWereWrittenUnderALaterNoteAreDeleted) {
  add_workers({4, 4});
  scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}, .workers = 2});
  run_for(300);
  const uint64_t digest = task().names_digest;
  const std::string later = note;
  nlohmann::json older = nlohmann::json::parse(later);
  older.at("searched_by").erase(1);
  older.at("names_digests").erase(1);
  nlohmann::json regrown = nlohmann::json::parse(later);
  regrown.at("searched_by").at(1).at("name") = "another";
  regrown.at("names_digests").at(1) = digest + 2;
  for (const std::string& stored : {later, older.dump(), regrown.dump()}) {
    scheduler.emplace(StoredFleet{.token = ++token, .jobs = {{*placed.back().start.job, stored}}}, *this,
                      *this);
    reports[1] = {.logs = {job}};
    Hello hello = hello_of(1);
    hello.names_digests = {{job, digest}};
    scheduler->receive(1, hello);
    EXPECT_EQ(reports[1].logs.empty(), stored != later);
  }
}

TEST_F(Revoking, AFoundViolationIsReplayedElsewhere) {
  add_workers({4, 4});
  submit();
  find_violation();
  scheduler->revoke({.names = {"1"}});
  run_for(5000);
  EXPECT_EQ(placed.back().worker, 2);
  EXPECT_TRUE(placed.back().start.found);
}

TEST_F(Revoking, ADrainOutlastsTheRevocationOfItsWorker) {
  add_workers({4});
  scheduler->drain("1", true);
  scheduler->revoke({.ids = {worker(1).id}});
  Hello emptied = hello_of(1);
  emptied.secret = "other";
  scheduler->receive(8, emptied);
  EXPECT_THAT(worker(1).state, testing::StartsWith("drain"));
}

TEST_F(Revoking, NeitherANewNameNorANewFolderLetsAWorkerBackIn) {
  add_workers({4});
  scheduler->revoke({.names = {"1"}, .ids = {worker(1).id}});
  Hello renamed = hello_of(1);
  renamed.name = "other";
  Hello emptied = hello_of(1);
  emptied.secret = "other";
  scheduler->receive(7, renamed);
  scheduler->receive(8, emptied);
  submit();
  EXPECT_TRUE(placed.empty());
  EXPECT_EQ(worker(1).state, "revoked");
  EXPECT_EQ(worker(2).state, "revoked");
}

TEST_F(Revoking, AJobRunsAgainThoughItsResultIsVoidBeforeItIsKnownToBeSaved) {
  add_workers({4});
  for (const bool confirmed_first : {false, true}) {
    submit();
    finish();
    JobSpec again = *placed.back().start.job;
    ++again.attempt;
    if (confirmed_first) confirm_result(WriteFate::kSaved);
    scheduler->add(again);
    if (!confirmed_first) confirm_result(WriteFate::kSaved);
    run_for(300);
    ASSERT_EQ(placed.back().start.job->attempt, 1);
    finish();
    confirm_result(WriteFate::kSaved);
    scheduler->add(again);
    EXPECT_FALSE(scheduler->status(job));
  }
}

}  // namespace
}  // namespace ringcheck::fleet
