package dev.keelson.planner.analysis;

import dev.keelson.planner.script.Statement;
import dev.keelson.planner.script.Token;
import dev.keelson.planner.write.WritePlanner;
import java.nio.file.Path;

/** Copies a JAR to the job's directory, and makes its classes available to later statements. */
record AddJarHandler(ScriptAnalysis analysis, UserJars jars)
    implements StatementHandler<Statement.AddJar> {
  @Override
  public void handleStatement(Statement.AddJar statement, WritePlanner writes) {
    Token location = statement.subject();
    Path baseDirectory =
        location.reportErrors(
            () -> analysis.getRequest().session().getBaseDirectory(location.value()));
    ClassLoader loader = location.reportErrors(() -> jars.addJar(location.value(), baseDirectory));
    analysis.getScope().setUserClassLoader(loader);
    analysis.setJarUris(jars.getUris());
  }
}
