#include "sql/engine/functions/kernel_columns.h"

#include "sql/dialect/functions/sql_values.h"

namespace fenceline::dialect {

static_assert(sizeof(ArraySlice) == sizeof(duckdb::list_entry_t) &&
              offsetof(ArraySlice, length) == offsetof(duckdb::list_entry_t, length));

void VectorInput::attach_vector(duckdb::Vector& vector, std::size_t row_count) {
  vector.ToUnifiedFormat(row_count, format_);
  values = format_.data;
  selection = format_.sel->data();
  validity = format_.validity.GetData();
  read_string = [](const void* strings, std::size_t index) {
    const duckdb::string_t& text = static_cast<const duckdb::string_t*>(strings)[index];
    return std::string_view(text.GetData(), text.GetSize());
  };
  if (vector.GetType().InternalType() != duckdb::PhysicalType::LIST) return;
  elements_ = std::make_unique<VectorInput>(duckdb::ListVector::GetEntry(vector),
                                            duckdb::ListVector::GetListSize(vector));
  elements = elements_.get();
}

void VectorOutput::set_null(std::size_t row) { duckdb::FlatVector::SetNull(vector_, row, true); }

void VectorOutput::set_string(std::size_t row, std::string_view value) {
  static_cast<duckdb::string_t*>(values)[row] =
      duckdb::StringVector::AddStringOrBlob(vector_, value.data(), value.size());
}

std::pair<OutputColumn&, std::size_t> VectorOutput::allocate_array(std::size_t row,
                                                                   std::size_t length) {
  const std::size_t offset = duckdb::ListVector::GetListSize(vector_);
  check_element_count(length);
  duckdb::ListVector::Reserve(vector_, offset + length);
  duckdb::ListVector::SetListSize(vector_, offset + length);
  static_cast<duckdb::list_entry_t*>(values)[row] = {offset, length};
  duckdb::Vector& elements = duckdb::ListVector::GetEntry(vector_);
  if (!elements_) elements_ = std::make_unique<VectorOutput>(elements);
  // `Reserve` may have moved the elements.
  elements_->values = elements.GetData();
  return {*elements_, offset};
}

}  // namespace fenceline::dialect
