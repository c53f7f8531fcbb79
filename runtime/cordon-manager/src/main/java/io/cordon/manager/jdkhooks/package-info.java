/** In the service process, this package is part of the module {@code java.base}. */
@NullMarked
package io.cordon.manager.jdkhooks;

import org.jspecify.annotations.NullMarked;
