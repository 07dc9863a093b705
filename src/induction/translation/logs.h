// Queues as counters. An end's requests are a *log*, which only grows, and so are a thread's buffered stores.
//
// A *sum* adds something up along the log: for each site, how many entries it has, how many of those are
// signaled, and what is tracked of their operands. A *point* between two entries is given by its sums. The
// log's stages are points, and are all that the state keeps of it, but for the entries that a stage has yet
// to pass: those are the records of views, each with its operands and the sums before it.
//
// Sums never fall, and any two points of a log are in order. That is all that `known` formulas say.
#pragma once

#include <map>
#include <vector>

#include "induction/translation/sites.h"
#include "induction/translation/tracking.h"

namespace ringcheck::induction {

using Point = std::map<uint32_t, Term>;  // By sum. It need not have them all.

struct RunningSum {
  enum Kind : uint8_t { kCount, kSignaled, kAddends, kTotal, kHighest };
  Kind kind = kCount;
  uint32_t site = 0;
  uint32_t moves_with = kNone;  // It changes only where that count does.
  Term operand;
  int64_t least = 0;  // What it gains each time. A kHighest has no `most`.
  int64_t most = 1;
  Term before_entry;  // The field of the views.
};

struct Log {
  std::vector<uint32_t> sites;
  Point posted;
  // Up to here, all words are in memory, each notice is delayed or raised, and each read, flush and atomic
  // has been accepted.
  Point placed;
  Point polled;    // Up to the last `OK` that was polled. Empty for a store buffer.
  Point received;  // Up to the last notice that was received. It has only the sums of sites with notices.
};

// A site's part in its log.
struct Entries {
  // The fields of its views. Those that it has no use for are 0.
  Term slot;
  Term source_slot;
  std::vector<Term> values;  // A `write_from` has those of its sources at the post.
  Term payload;
  Term addend;
  Term id;
  Term key;
  Term stores;  // How many stores its thread had buffered before it.

  uint32_t count = kNone;  // Sums.
  uint32_t signaled = kNone;
  uint32_t addends = kNone;

  uint32_t waiting = kNone;               // The view of those that are not placed, or not received.
  uint32_t unpolled[2] = {kNone, kNone};  // Of those past `polled`: unsignaled, and signaled.
  std::optional<Update> base;
};

class Logs {
 public:
  // Adds their variables and views. `trackings` is by Hints::operands, or else empty.
  Logs(const Values& values, const Survey& survey, const Sites& sites, const std::vector<Tracking>& trackings,
       System& system);

  const Log& operator[](uint32_t log) const { return logs_[log]; }
  const Entries& entries(uint32_t site) const { return entries_[site]; }

  // The points before and after the entry in the views' fields, with the sums of that stage.
  Point before_entry(const Point& stage) const;
  Point after_entry(const Point& stage, uint32_t site, bool is_signaled = false) const;

  Term count(const Point& point) const;  // How many entries lie before it, of the sites that it has.
  Term signaled(const Point& point) const;
  Term notices(const Point& point) const;
  Term position(uint32_t log) const { return count(before_entry(logs_[log].placed)); }  // Of that entry.

  // Appends an entry with the operands that the site's fields have now.
  Command append(uint32_t site, bool is_signaled) const;
  static Command move(const Point& stage, const Point& to);

 private:
  void add_fields(uint32_t number);
  void add_sums(uint32_t number, const std::vector<Tracking>& trackings);
  uint32_t add_sum(RunningSum sum, const std::string& name, bool is_placed, bool is_polled);
  void track(uint32_t site, Term operand, const Tracking& tracking);
  std::vector<Term> trackable(uint32_t site) const;
  void add_views(uint32_t number);
  uint32_t add_view(uint32_t site, const Point& stage, uint32_t order, std::vector<Term> operands,
                    bool is_signaled);
  void add_facts_and_hints(const Log& log);
  void hint_at_greatest_operands();
  Formula precedes(const Point& early, const Point& late) const;

  const Values& values_;
  const Survey& survey_;
  const Sites& sites_;
  System& system_;
  std::vector<RunningSum> sums_;
  std::vector<Log> logs_;
  std::vector<Entries> entries_;
  size_t operands_ = 0;
};

// Whether the end can go into error.
bool can_fail(const Program& program, const Survey& survey, EndId end);

}  // namespace ringcheck::induction
