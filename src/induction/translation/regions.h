// docs/fabric.md: "Regions".
//
// A key changes here only at the end of its `revoke`, when all words that were accepted with the old key are
// visible. No write with that key is placed afterwards. A post that shows the new key sooner is an alarm, so
// all that is posted by then has the old one. If an atomic among that has not run, it is dropped or will be
// denied. Then none of its site will ever run, and the site is *barred*.
//
// A request that is posted with a wrong key is never accepted. Wherever one may come to meet a wrong key, its
// queue pair may fail from then on at no cost: see errors.h. That a read is then not sampled is left out.
#pragma once

#include <map>

#include "induction/translation/errors.h"

namespace ringcheck::induction {

class Regions {
 public:
  Regions(const Values& values, const Survey& survey, const Sites& sites, const Logs& logs,
          const Errors& errors, System& system);

  // What a post does besides appending its entry, which comes after this.
  Command post(const Action& action, uint32_t number) const;
  // Whether the key of the site's entry in the views' fields lets it be placed.
  Formula admits(uint32_t number) const;
  Formula is_barred(uint32_t site) const;

  Command begin_revoke(uint32_t region, Location where) const;
  Command finish_revoke(uint32_t region) const;
  Command bar(uint32_t site, Formula condition) const;

 private:
  // Both are 0 if nothing revokes it.
  struct Key {
    Term key;
    Term is_changing;
  };

  const Values& values_;
  const Sites& sites_;
  const Logs& logs_;
  const Errors& errors_;
  std::vector<Key> keys_;
  std::map<uint32_t, Term> barred_;  // By site.
};

}  // namespace ringcheck::induction
