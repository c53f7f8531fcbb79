/** Checks of the promises that the certified management history can show. */
package io.cordon.client.audit;
