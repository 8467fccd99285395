// An array of PMIx attributes, built one at a time.
#pragma once

#include <pmix.h>

#include <stdexcept>
#include <string>

#include "base/result.hpp"

namespace pset::launch {

inline void require_success(pmix_status_t status, const char* call) {
  if (status == PMIX_SUCCESS || status == PMIX_OPERATION_SUCCEEDED) return;
  throw std::runtime_error(fmt::format("{} failed: {}", call, PMIx_Error_string(status)));
}

// The process serves one world, so it never frees one.
class InfoList {
 public:
  InfoList& add(const char* key, const void* value, pmix_data_type_t type) {
    require_success(PMIx_Info_list_add(list_, key, value, type), key);
    return *this;
  }
  InfoList& add(const char* key, const std::string& text) {
    return add(key, text.c_str(), PMIX_STRING);
  }
  InfoList& add(const char* key, uint32_t number) { return add(key, &number, PMIX_UINT32); }
  InfoList& add(const char* key, uint16_t number) { return add(key, &number, PMIX_UINT16); }
  InfoList& add_rank(const char* key, pmix_rank_t rank) { return add(key, &rank, PMIX_PROC_RANK); }
  InfoList& add_flag(const char* key) {
    const bool yes = true;
    return add(key, &yes, PMIX_BOOL);
  }
  InfoList& add(const char* key, const InfoList& inner) {
    const pmix_data_array_t array = inner.to_array();
    return add(key, &array, PMIX_DATA_ARRAY);
  }

  [[nodiscard]] pmix_data_array_t to_array() const {
    pmix_data_array_t array{};
    require_success(PMIx_Info_list_convert(list_, &array), "PMIx_Info_list_convert");
    return array;
  }

 private:
  void* list_ = PMIx_Info_list_start();
};

}  // namespace pset::launch
