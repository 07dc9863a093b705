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
    kStore,
    kWrite,
    kSend,
    kRangedFlush,
    kFlush,   // Or a read whose result nothing observes.
    kRead,    // Of one word.
    kAdd,     // Nothing observes its result, and only such adds write its word.
    kAtomic,  // Any other.
  };

  uint32_t log = 0;  // An end; or for a store buffer, the number of ends plus the thread.
  uint32_t thread = 0;
  Kind kind = kStore;
  bool swaps = false;
  std::vector<uint32_t> words;   // The location of each word that it stores, writes, reads or updates.
  std::vector<uint32_t> locals;  // Of each source or result.
  std::optional<NoticeForm> notice;
  uint32_t send_pc = kNone;  // Two `send`s may mean different things.
  auto operator<=>(const SiteKey&) const = default;

  bool writes() const { return kind == kStore || kind == kWrite; }
  bool has_sources() const { return kind == kWrite && !locals.empty(); }
  bool has_result() const { return kind == kRead || kind == kAtomic; }
  // Its success shows that all before it is visible.
  bool proves_placement() const { return kind >= kFlush; }
};

struct Site : SiteKey {
  std::string name;
  Location where;
  bool is_ever[2] = {false, false};  // Unsignaled, and signaled.
  int64_t least_addend = INT64_MAX;
  int64_t most_addend = 0;
};

class Sites {
 public:
  // Throws Unproved.
  Sites(const Values& values, const Survey& survey);

  const std::vector<Site>& all() const { return sites_; }
  // Of a post, or of a store. kNone for a store that acts at once.
  uint32_t site_of(const Action& action) const;
  uint32_t store_log(uint32_t thread) const { return program_.ends() + thread; }

  static Term payload_of(Term notice, const NoticeForm& form);

 private:
  std::optional<SiteKey> key_of(const Action& action) const;
  SiteKey::Kind kind_of(const Action& action, const SiteKey& key) const;
  std::vector<uint32_t> locations_of(const Action& action, const Address& address) const;

  const Values& values_;
  const Program& program_;
  const Survey& survey_;
  std::vector<Site> sites_;
  std::map<const Action*, uint32_t> numbers_;
};

}  // namespace ringcheck::induction
