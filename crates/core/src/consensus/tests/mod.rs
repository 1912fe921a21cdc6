mod cost;
mod fleet;
mod laggards;
mod retired;
mod sites;
