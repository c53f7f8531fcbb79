/** The prescription-authorization service and its client API. See docs/prescriptions.md. */
package io.cordon.prescriptions;
