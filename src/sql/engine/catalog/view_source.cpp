#include "sql/engine/catalog/view_source.h"

namespace fenceline {

Result<ScanSource> open_view(const ExecutionState& state, const SystemView& view) {
  const MemoryAccountScope scope(state.context.memory);
  ScanSource source{view.name.name};
  for (const ResultColumn& column : view.columns) source.column_types.push_back(column.type);
  const auto compute_rows = [&]() -> Result<RowBatch> {
    ViewRows rows(view);
    if (view.add_rows != nullptr) view.add_rows(state, rows);
    RETURN_IF_ERROR(rows.get_status());
    return std::move(rows).take_rows();
  };
  if (view.lifetime == RowLifetime::kStatement ||
      (view.name.name == "pg_index" && is_dump_session(state))) {
    ASSIGN_OR_RETURN(source.view_rows, compute_rows());
  } else {
    ASSIGN_OR_RETURN(source.view_rows,
                     state.objects->definition_rows->get_rows(view, compute_rows));
  }
  if (view.update_rows != nullptr) {
    const auto update_rows = [&] {
      view.update_rows(state, view, source.view_rows);
      return source.view_rows;
    };
    ASSIGN_OR_RETURN(source.view_rows, state.summaries->view_rows.get_rows(view, update_rows));
  }
  if (view.add_partition_rows != nullptr) {
    source.view = &view;
    source.partition_row_estimate =
        state.objects->partitions->get_relation_count() *
        (1 + source.view_rows.row_count / state.objects->relations.size());
  }
  return source;
}

bool is_dump_session(const ExecutionState& state) {
  const auto& parameters = state.context.settings->text_values;
  // pg_dump --enable-row-security turns off only the second.
  return std::ranges::any_of(std::array{"row_security", "synchronize_seqscans"},
                             [&](const char* name) {
                               const auto entry = parameters.find(name);
                               return entry != parameters.end() && entry->second == "off";
                             });
}

}  // namespace fenceline
