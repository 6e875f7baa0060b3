/** Empty, because the module only packages the others. Jib needs its directory of classes. */
package dev.keelson.distribution;
