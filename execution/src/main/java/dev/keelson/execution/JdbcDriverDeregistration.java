package dev.keelson.execution;

import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.SQLException;

/**
 * Deregisters the JDBC drivers of its own class loader, which they would otherwise retain. {@link
 * DriverManager} checks the caller's loader, so each {@link JarClassLoader} defines a copy.
 */
public final class JdbcDriverDeregistration implements Runnable {
  @Override
  public void run() {
    // Listing initializes this loader's versions of other loaders' drivers, which then register.
    var _ = DriverManager.getDrivers();
    for (Driver driver : DriverManager.drivers().toList()) {
      if (getClass().getClassLoader().equals(driver.getClass().getClassLoader())) {
        try {
          DriverManager.deregisterDriver(driver);
        } catch (SQLException e) {
          throw new IllegalStateException("Cannot deregister " + driver.getClass().getName(), e);
        }
      }
    }
  }
}
