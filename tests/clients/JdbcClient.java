import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;

/** Prints what the JDBC driver observes. The arguments are the URL and a scenario's name. */
public class JdbcClient {
  public static void main(String[] arguments) throws SQLException {
    try (Connection connection = DriverManager.getConnection(arguments[0])) {
      switch (arguments[1]) {
        case "metadata" -> printMetadata(connection.getMetaData());
        case "rows" -> writeAndReadRows(connection);
        default -> throw new IllegalArgumentException("unknown scenario " + arguments[1]);
      }
    }
  }

  /** Prints {@code columns}, or all columns if there are none. */
  static void printRows(ResultSet rows, String... columns) throws SQLException {
    int columnCount = columns.length > 0 ? columns.length : rows.getMetaData().getColumnCount();
    while (rows.next()) {
      List<Object> values = new ArrayList<>();
      for (int index = 0; index < columnCount; ++index) {
        values.add(rows.getObject(columns.length > 0 ? rows.findColumn(columns[index]) : index + 1));
      }
      System.out.println(Arrays.deepToString(values.toArray()));
    }
  }

  static void printMetadata(DatabaseMetaData metadata) throws SQLException {
    System.out.println(List.of(metadata.getDatabaseMajorVersion(), metadata.getUserName(),
        metadata.getMaxColumnNameLength(), metadata.getDefaultTransactionIsolation()));
    printRows(metadata.getSchemas(null, "arch%"));
    printRows(metadata.getTables(null, null, "%", new String[] {"TABLE", "INDEX"}));
    for (String[] table : new String[][] {{"public", "lines"}, {"archive", "Old Lines"}}) {
      printRows(metadata.getColumns(null, table[0], table[1], "%"));
      printRows(metadata.getPrimaryKeys(null, table[0], table[1]));
      printRows(metadata.getIndexInfo(null, table[0], table[1], false, false), "INDEX_NAME",
          "NON_UNIQUE", "TYPE", "ORDINAL_POSITION", "COLUMN_NAME", "ASC_OR_DESC");
      printRows(metadata.getImportedKeys(null, table[0], table[1]));
      printRows(metadata.getExportedKeys(null, table[0], table[1]));
      printRows(metadata.getBestRowIdentifier(null, table[0], table[1], 0, true));
    }
    ResultSet privileges = metadata.getTablePrivileges(null, "public", "accounts");
    while (privileges.next()) {
      if (privileges.getString("GRANTEE").equals("reader")) {
        System.out.println(privileges.getString("PRIVILEGE"));
      }
    }
    ResultSet types = metadata.getTypeInfo();
    while (types.next()) {
      if (Set.of("numeric", "uuid", "_int4").contains(types.getString("TYPE_NAME"))) {
        System.out.println(types.getString("TYPE_NAME") + " " + types.getInt("DATA_TYPE"));
      }
    }
  }

  static void insertBatch(Connection connection, int accountId, int rowCount) throws SQLException {
    String sql = "INSERT INTO lines VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)";
    try (PreparedStatement insert = connection.prepareStatement(sql)) {
      for (int number = 0; number < rowCount; ++number) {
        Object[] values = {number, (long) accountId, LocalDate.of(2026, 1, 1).plusDays(number),
            BigDecimal.valueOf(number * 12345L, 4), (short) number, number / 4f, number / 3.0,
            number % 2 == 0 ? null : "é" + number, LocalDateTime.of(2026, 1, 1, 2, 3, 4, 5000),
            new UUID(number, -1), new byte[] {0, (byte) number}};
        for (int index = 0; index < values.length; ++index) insert.setObject(index + 1, values[index]);
        insert.addBatch();
      }
      System.out.println(insert.executeBatch().length);
    }
  }

  static void writeAndReadRows(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    insertBatch(connection, 1, 300);
    connection.commit();
    try {
      insertBatch(connection, 1, 3);
      connection.commit();
    } catch (SQLException error) {
      System.out.println(error.getSQLState());
      connection.rollback();
    }

    // From its fifth execution on, the driver names the statement and asks for binary results.
    String sql = "SELECT * FROM lines WHERE account_id = ? AND billed_on >= ? ORDER BY line_no";
    try (PreparedStatement select = connection.prepareStatement(sql)) {
      select.setFetchSize(7);
      for (int month = 4; month <= 10; ++month) {
        select.setLong(1, 1);
        select.setDate(2, java.sql.Date.valueOf(LocalDate.of(2026, month, 1)));
        printRows(select.executeQuery());
      }
      ResultSetMetaData columns = select.getMetaData();
      for (int index = 1; index <= columns.getColumnCount(); ++index) {
        System.out.println(List.of(columns.getColumnLabel(index), columns.getColumnTypeName(index),
            columns.getPrecision(index), columns.getScale(index)));
      }
    }

    sql = "INSERT INTO accounts (account_id, name, opened_at) VALUES (7, 'seven', ?)";
    try (PreparedStatement insert = connection.prepareStatement(sql, Statement.RETURN_GENERATED_KEYS)) {
      insert.setTimestamp(1, Timestamp.from(Instant.parse("2026-07-01T10:00:00Z")));
      System.out.println(insert.executeUpdate());
      printRows(insert.getGeneratedKeys());
    }
    try (PreparedStatement delete = connection.prepareStatement("DELETE FROM lines WHERE line_no = ANY (?)")) {
      delete.setArray(1, connection.createArrayOf("integer", new Integer[] {1, 2, 999}));
      System.out.println(delete.executeUpdate());
    }
    connection.rollback();
    connection.setAutoCommit(true);
    connection.createStatement().execute("TRUNCATE lines");
    connection.setSchema("archive");
    System.out.println(List.of(connection.getSchema(), connection.getTransactionIsolation(), connection.isValid(0)));
  }
}
