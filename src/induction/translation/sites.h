// Sorts a program's posts and buffered stores into *sites*: those of one thread that do the same to the same
// locations. Each site's entries are counted, and have facts of their own in the invariant.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "induction/translation/survey.h"

namespace ringcheck::induction {

// A notice is `factor * payload + offset`, so that a count which is packed with a tag travels alone.
struct NoticeForm {
  int64_t factor = 1;
  int64_t modulus = 0;  // By which the payload is unwrapped.
  int64_t offset = 0;
  auto operator<=>(const NoticeForm&) const = default;
};

struct SiteKey {
  enum Kind : uint8_t {
    kReceive,  // One that is given behind stores, where a notice that misses it is refused.
    kResults,  // Of a read of slots. It is like a `write_from` the other way, in a log of its end's results.
    kStore,
    kWrite,
    kSend,
    kRangedFlush,
    kFlush,   // Or a read of slots, or one whose result nothing observes.
    kRead,    // Of one word.
    kAdd,     // Nothing observes its result, and only such adds write its word.
    kAtomic,  // Any other.
  };

  uint32_t log = 0;  // An end, or one of those that Sites numbers.
  uint32_t thread = 0;
  Kind kind = kStore;
  bool swaps = false;
  uint32_t region = kNone;
  uint32_t receives = kNone;     // Of a kReceive: see Sites::receives_of().
  std::vector<uint32_t> words;   // The location of each word that it stores, writes, reads or updates.
  std::vector<uint32_t> locals;  // Of each source or result.
  std::optional<NoticeForm> notice;
  uint32_t send_pc = kNone;  // Two `send`s may mean different things.
  int64_t id_tag = 0;        // So may two ids that differ by a constant. Its entries keep the rest.
  auto operator<=>(const SiteKey&) const = default;

  bool is_request() const { return kind > kStore; }
  bool writes() const { return kind == kStore || kind == kWrite || kind == kResults; }
  bool has_sources() const { return writes() && !locals.empty(); }
  bool updates() const { return kind == kAdd || kind == kAtomic; }
  bool has_result() const { return kind == kRead || kind == kAtomic; }
  // Its success shows that all before it is visible.
  bool proves_placement() const { return kind >= kFlush; }
};

struct Site : SiteKey {
  std::string name;
  Location where;
  uint32_t results = kNone;          // Of a read of slots: its kResults.
  bool is_ever[2] = {false, false};  // Unsignaled, and signaled.
  int64_t least_addend = INT64_MAX;
  int64_t most_addend = 0;
};

class Sites {
 public:
  // Throws Unproved.
  Sites(const Values& values, const Survey& survey);

  const std::vector<Site>& all() const { return sites_; }
  // Of a post, a store or a call that gives a receive. kNone if it makes no entry.
  uint32_t site_of(const Action& action) const;
  uint32_t store_log(uint32_t thread) const { return 2 * program_.ends() + thread; }
  uint32_t results_log(EndId end) const { return program_.ends() + end; }
  EndId end_of(const Site& site) const {
    return site.log % program_.ends();
  }  // Unless it is in a store buffer.

  // The end's pool; or without one, the number of pools plus the end.
  static uint32_t receives_of(const Program& program, EndId end);
  static Term payload_of(Term notice, const NoticeForm& form);

 private:
  std::optional<SiteKey> key_of(const Action& action) const;
  void add_results(uint32_t number);
  SiteKey::Kind kind_of(const Action& action, const SiteKey& key) const;
  std::vector<uint32_t> locations_of(const Action& action, const Address& address) const;

  const Values& values_;
  const Program& program_;
  const Survey& survey_;
  std::vector<Site> sites_;
  std::map<const Action*, uint32_t> numbers_;
};

}  // namespace ringcheck::induction
