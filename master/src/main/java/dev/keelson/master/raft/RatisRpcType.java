package dev.keelson.master.raft;

import java.util.Objects;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Selects {@link RatisRpc}. It is public because Ratis instantiates it by name. */
public final class RatisRpcType implements RpcType {
  private static final String FACTORY_KEY = "keelson.rpc";

  static Parameters createParameters(RatisRpc rpc) {
    Parameters parameters = new Parameters();
    parameters.put(FACTORY_KEY, rpc, RatisRpc.class);
    return parameters;
  }

  @Override
  public String name() {
    return RatisRpcType.class.getName();
  }

  @Override
  public RpcFactory newFactory(Parameters parameters) {
    return Objects.requireNonNull(parameters.get(FACTORY_KEY, RatisRpc.class));
  }
}
