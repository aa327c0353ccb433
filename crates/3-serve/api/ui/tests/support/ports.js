// Test files run side by side, so each has a hundred ports of its own. A node also listens 50 above the port that it is given.

export const FIRST_PORTS = { health: 27_000, incidents: 27_100, live: 27_200, silence: 27_300 };
