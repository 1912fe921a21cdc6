mod laggards;
mod retired;
