#include "coordinator/common/release.h"

namespace ringcheck::coordinator {

const Release& own_release() {
  static const Release kRelease = {RINGCHECK_RELEASE};
  return kRelease;
}

}  // namespace ringcheck::coordinator
