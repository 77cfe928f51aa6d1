"""Runs a `Lookup` so that the results of different servers can be compared."""

from psycopg import pq
from support.server import fetch_metrics


def count_peer_slices(cluster):
    metric = 'fenceline_cache_slices_total{source="peer"}'
    return sum(fetch_metrics(url).get(metric, 0) for url in cluster.http_urls.values())


def summarize_result(result, is_ordered):
    """Returns the SQLSTATE, or the description and the rows."""
    if result.status != pq.ExecStatus.TUPLES_OK:
        return result.error_field(pq.DiagnosticField.SQLSTATE), result.get_error_message()
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    description = [
        (result.fname(index), result.ftype(index), result.fmod(index)) for index in columns
    ]
    return description, rows if is_ordered else sorted(rows, key=repr)


def run_lookup(connection, sql, lookup, result_format=pq.Format.TEXT):
    parameters = [None if text is None else text.encode() for text in lookup.parameters]
    result = connection.pgconn.exec_params(
        sql.encode(), parameters, lookup.parameter_oids, result_format=result_format
    )
    return summarize_result(result, lookup.is_ordered)


def is_on_lookup_path(connection, sql, lookup):
    _, lines = run_lookup(connection, f"EXPLAIN {sql}", lookup)
    return isinstance(lines, list) and any(line.startswith(b"Lookup") for (line,) in lines)
