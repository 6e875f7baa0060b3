package dev.keelson.connectors.jdbc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.connectors.jdbc.metadata.PostgresDatabase;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.storage.ObjectStores;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostgresUrlTest {
  @ParameterizedTest
  @ValueSource(strings = {"?user=u;", "?user=u?", ";user=u;", "&user=u&"})
  void refusesPasswordAfterWrongSeparatorWithoutQuotingIt(String parameters) {
    assertThatThrownBy(() -> createDatabase(parameters + "password=secret"))
        .hasFieldOrPropertyWithValue("errorCode", ErrorCode.INVALID_OPTION)
        .hasMessageNotContaining("secret");
  }

  @Test
  void acceptsSeparatorsWithinPassword() {
    assertThat(createDatabase("?user=u&password=a;pwd=b")).hasToString("127.0.0.1:1/billing");
  }

  private static PostgresDatabase createDatabase(String parameters) {
    return new PostgresDatabase(
        new TableOptions(
            TableDefinition.newBuilder()
                .putOptions("url", "jdbc:postgresql://127.0.0.1:1/billing" + parameters)
                .build(),
            new ConnectorContext(new ObjectStores(Map.of()), "file:///unused", Map.of())));
  }
}
