import java.math.BigDecimal;
import java.sql.*;
import java.util.ArrayList;

/** Does what a BI tool does, and prints what it sees. test_postgres.py says what that should be. */
public class Jdbc {
    static String all(ResultSet rows, String column) throws SQLException {
        var values = new java.util.TreeSet<String>();
        while (rows.next()) values.add(rows.getString(column));
        return String.join(" ", values);
    }

    public static void main(String[] arguments) throws SQLException {
        var url = "jdbc:postgresql://127.0.0.1:" + arguments[0] + "/ballpark";
        try (var db = DriverManager.getConnection(url, "analyst", arguments[1])) {
            var tables = db.getMetaData().getTables(null, "public", "sal%", new String[] {"TABLE"});
            while (tables.next()) System.out.println("tables: " + tables.getString("TABLE_NAME"));
            var about = db.getMetaData();
            System.out.println("schemas: " + all(about.getSchemas(), "TABLE_SCHEM"));
            System.out.println("types: " + all(about.getTypeInfo(), "TYPE_NAME").replaceAll("bigserial |serial |smallserial ", ""));
            System.out.println("keys and indexes: none" + all(about.getPrimaryKeys(null, "public", "sales"), "COLUMN_NAME")
                + all(about.getImportedKeys(null, "public", "sales"), "FK_NAME")
                + all(about.getIndexInfo(null, "public", "sales", false, true), "INDEX_NAME"));
            var columns = db.getMetaData().getColumns(null, "public", "sales", "%");
            var described = new ArrayList<String>();
            while (columns.next()) described.add(columns.getString("COLUMN_NAME") + " " + columns.getString("TYPE_NAME"));
            System.out.println("columns: " + String.join(", ", described));

            // From the sixth run on, the driver keeps the statement on the server and reads binary values.
            var lookup = db.prepareStatement("SELECT big, price, day, moment, flag FROM kinds WHERE id = ? AND price = ? AND day = ?");
            for (int run = 0; run < 8; run++) {
                lookup.setInt(1, 1);
                lookup.setBigDecimal(2, new BigDecimal("-12345.60"));
                lookup.setDate(3, Date.valueOf("2026-04-01"));
                var row = lookup.executeQuery();
                while (row.next()) {
                    System.out.printf("row: %s %s %s %s %s%n", row.getLong(1), row.getBigDecimal(2), row.getDate(3), row.getTimestamp(4), row.getBoolean(5));
                }
            }

            db.setAutoCommit(false);
            var statement = db.createStatement();
            statement.setFetchSize(3000);
            int fetched = 0;
            for (var rows = statement.executeQuery("SELECT shop, COUNT(*) FROM sales GROUP BY shop"); rows.next();) fetched++;
            System.out.println("fetched: " + fetched);

            statement.execute("SET ballpark.until = '1%'");
            var shape = statement.executeQuery("SELECT AVG(amount) AS mean FROM sales").getMetaData();
            System.out.printf("estimate: %s %s %s, %s%n", shape.getColumnName(1), shape.getColumnName(2), shape.getColumnName(3),
                statement.getWarnings() == null ? "unannounced" : "with a warning");
            db.commit();
        }
    }
}
