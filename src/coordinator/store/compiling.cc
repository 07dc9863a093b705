#include "coordinator/store/compiling.h"

#include "language/frontend.h"
#include "reference/trace/trace.h"
#include "report/result.h"
#include "report/weakenings.h"

namespace ringcheck::coordinator {

std::map<std::string, std::string> weakenings_of_variant(const Variant& variant) {
  return weakenings_of(build_program(variant));
}

std::string result_of_trace(const std::string& trace) {
  const Trace steps = read_trace(trace);
  return make_result(build_program(steps.variant), steps).json;
}

}  // namespace ringcheck::coordinator
