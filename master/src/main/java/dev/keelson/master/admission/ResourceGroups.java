package dev.keelson.master.admission;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.spi.option.CommonOptions;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;

/** The resource groups that the master options define, including the default group. */
public record ResourceGroups(Map<String, ResourceGroup> groupsByName) {
  public ResourceGroups {
    groupsByName = Map.copyOf(groupsByName);
  }

  /**
   * Returns the group that the options of a new job select.
   *
   * @throws KeelsonException if no such group exists
   */
  public ResourceGroup requireGroup(Map<String, String> jobOptions) {
    String name = getGroupName(jobOptions);
    if (!groupsByName.containsKey(name)) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "Option '%s' is '%s'; expected one of %s. The master option groups.NAME.guaranteed-percent defines a group"
              .formatted(CommonOptions.GROUP.key(), name, new TreeSet<>(groupsByName.keySet())));
    }
    return getGroup(name);
  }

  public ResourceGroup getGroup(Map<String, String> jobOptions) {
    return getGroup(getGroupName(jobOptions));
  }

  /** Returns the default group in place of one that only an earlier leader had. */
  public ResourceGroup getGroup(String name) {
    return Objects.requireNonNull(
        groupsByName.getOrDefault(name, groupsByName.get(ResourceGroup.DEFAULT_NAME)));
  }

  private static String getGroupName(Map<String, String> jobOptions) {
    return CommonOptions.GROUP.getValue(jobOptions).orElse(ResourceGroup.DEFAULT_NAME);
  }
}
